// Package wallet forwards to the public package wallet, until its last importer has been changed.
package wallet

import "github.com/ferrowise/cellgate/wallet"

type (
	Books    = wallet.Books
	Totals   = wallet.Totals
	Problems = wallet.Problems
)

var (
	Reconcile = wallet.Reconcile
	NewSeeder = wallet.NewSeeder
)
