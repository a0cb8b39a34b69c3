package client

import (
	"fmt"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"
)

const maxNameBytes = 128

// checkNames takes pairs of field and value, and describes the first bad one.
// The gateway cannot be left to do it: JSON would turn invalid UTF-8 into the id
// of some other account, and an empty id would change the path.
func checkNames(pairs ...string) string {
	for i := 0; i < len(pairs); i += 2 {
		v := pairs[i+1]
		if v == "" || len(v) > maxNameBytes || !utf8.ValidString(v) || strings.ContainsFunc(v, unicode.IsControl) {
			return fmt.Sprintf("%s must be 1 to %d bytes of UTF-8 without control characters", pairs[i], maxNameBytes)
		}
	}
	return ""
}

func accountCall(method, id, suffix string) call {
	account := escape(id)
	return call{method: method, path: "/v1/accounts/" + account + suffix, account: account, invalid: checkNames("id", id)}
}

func keyCall(method, id, before, key, after string) call {
	w := accountCall(method, id, before+escape(key)+after)
	w.pathKey, w.invalid = escape(key), checkNames("id", id, "key", key)
	return w
}

// escape encodes a path segment. url.PathEscape leaves "." and "..", which a
// proxy would resolve.
func escape(segment string) string {
	if segment == "." || segment == ".." {
		return strings.Repeat("%2E", len(segment))
	}
	return url.PathEscape(segment)
}
