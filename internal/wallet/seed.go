package wallet

import "strconv"

// SeedAccount returns the id of a seeded user, counting from 0.
func SeedAccount(i int) string { return "user-" + strconv.Itoa(i) }
