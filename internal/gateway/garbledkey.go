package gateway

import (
	"bytes"
	"net/url"
	"strings"
)

var errGarbledKey = invalid("a new %s must not have a ?, which some HTTP clients send in place of any character that is not ASCII; "+
	"if it is meant, repeat the key percent-encoded in %s", headerKey, headerKeyAgain)

// keyMayBeGarbled reports whether the request's idempotency key may stand for many, as Java's client turns both
// "Søren" and "Sören" into "S?ren". Such a request may still be the retry of a write that has been made.
func (r *request) keyMayBeGarbled() bool {
	key := r.headers.values[slotKey]
	header, repeated := r.headers.take(slotKeyAgain)
	if !repeated {
		return bytes.IndexByte(key, '?') >= 0
	}
	if again, err := url.PathUnescape(string(header)); err != nil || strings.Trim(again, " \t") != string(key) {
		r.Fail("%s is not the %s, percent-encoded: your HTTP client may have changed the key's characters", headerKeyAgain, headerKey)
	}
	return false
}
