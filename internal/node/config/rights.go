package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
)

// maxPrefixes keeps the check of a request's account within about a microsecond.
const maxPrefixes = 256

// maxRate is beyond any cluster.
const maxRate = 100_000_000

// Reaches reports whether the token may name an id in a path.
func (t *NamedToken) Reaches(id string) bool {
	return len(t.Accounts) == 0 || slices.ContainsFunc(t.Accounts, func(prefix string) bool { return strings.HasPrefix(id, prefix) })
}

// Expired reports whether the token is good no longer.
func (t *NamedToken) Expired(now time.Time) bool {
	return !t.Expires.IsZero() && !now.Before(t.Expires)
}

// allAccounts, as a token's only prefix, says that it is meant to reach every id.
const allAccounts = "*"

// storedAccounts is the token's prefixes as a NamedToken has them.
func (t TokenSpec) storedAccounts() []string {
	if slices.Equal(t.Accounts, []string{allAccounts}) {
		return nil
	}
	return sortedSet(t.Accounts)
}

func (t TokenSpec) checkAccounts(v *checker, p place) {
	if slices.Equal(t.Accounts, []string{allAccounts}) {
		return
	}
	v.require(t.Accounts == nil || len(t.Accounts) > 0, p, "token %q lists no accounts; write [%q] to allow all", t.Name, allAccounts)
	v.require(len(t.Accounts) <= maxPrefixes, p, "token %q has %d prefixes, and the most is %d", t.Name, len(t.Accounts), maxPrefixes)
	for i, prefix := range t.Accounts {
		v.require(prefix != "" && !strings.ContainsFunc(prefix, unicode.IsControl), p.at(i), "a prefix of ids must not be empty, or have a control character")
		v.require(!strings.HasSuffix(prefix, "*"), p.at(i), "%q is taken as a prefix, and not as a pattern; leave out the *", prefix)
	}
}

// covers reports whether t has every right that another has.
func (t *NamedToken) covers(other *NamedToken) bool {
	return !slices.ContainsFunc(other.Scopes, func(scope string) bool { return !slices.Contains(t.Scopes, scope) }) &&
		!slices.ContainsFunc(other.prefixes(), func(prefix string) bool { return !t.Reaches(prefix) }) &&
		(t.Expires.IsZero() || other.Expired(t.Expires)) && cmp.Or(t.Rate, maxRate) >= cmp.Or(other.Rate, maxRate)
}

// narrowTo leaves t only the rights that another has too. It changes no slice in place.
func (t *NamedToken) narrowTo(other *NamedToken) {
	t.Scopes = slices.DeleteFunc(slices.Clone(t.Scopes), func(scope string) bool { return !slices.Contains(other.Scopes, scope) })
	if t.Expires.IsZero() || other.Expired(t.Expires) {
		t.Expires = other.Expires
	}
	if other.Rate > 0 {
		t.Rate = min(cmp.Or(t.Rate, maxRate), other.Rate)
	}
	if len(t.Accounts)+len(other.Accounts) == 0 {
		return
	}
	both := slices.DeleteFunc(slices.Concat(t.Accounts, other.Accounts), func(prefix string) bool { return !t.Reaches(prefix) || !other.Reaches(prefix) })
	if len(both) == 0 { // An empty list would reach every id.
		t.Scopes = nil
	} else {
		t.Accounts = sortedSet(both)
	}
}

// prefixes has the empty one for a token that reaches every id.
func (t *NamedToken) prefixes() []string {
	if len(t.Accounts) == 0 {
		return []string{""}
	}
	return t.Accounts
}

func (t *NamedToken) describeRights() string {
	text := fmt.Sprint(t.Scopes)
	if len(t.Accounts) > 0 {
		text += fmt.Sprintf(" for ids that begin with %q", t.Accounts)
	}
	if t.Rate > 0 {
		text += fmt.Sprintf(" at %d a second", t.Rate)
	}
	if !t.Expires.IsZero() {
		text += " until " + t.Expires.Format(time.RFC3339)
	}
	return text
}
