package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
)

// HTTP drops the spaces at the ends of a header, and a gateway drops them from a key in a path.
// So the client must take such a key in every call, or a payment could be made and not cancelled.
func TestKeyWithSpacesAtItsEndsIsSentByEveryCall(t *testing.T) {
	seen := make(chan [3]string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen <- [3]string{r.RequestURI, r.Header.Get("Idempotency-Key"), r.Header.Get("Cellgate-Key")}
		fmt.Fprint(w, "{}")
	}))
	defer server.Close()
	c, ctx := newClient(t, nil, server.URL), t.Context()
	errOf := func(_ any, err error) error { return err }
	for _, key := range []string{"a b ", " a b", "  a b  "} {
		check := func(err error, path, header, repeated string) {
			t.Helper()
			checkMatches(t, err)
			if got, want := <-seen, [3]string{"/v1/accounts/ann" + path, header, repeated}; got != want {
				t.Errorf("with the key %q, the server got %q, want %q", key, got, want)
			}
		}
		escaped := url.PathEscape(key)
		check(errOf(c.Deposit(ctx, "ann", 5, WithKey(key))), "/deposits", "a b", "")
		check(errOf(c.Withdraw(ctx, "ann", 5, WithKey(key))), "/withdrawals", "a b", "")
		check(errOf(c.Transfer(ctx, "ann", "bob", 5, WithKey(key))), "/transfers", "a b", "")
		check(errOf(c.TransferStatus(ctx, "ann", key)), "/transfers/"+escaped, "", escaped)
		check(errOf(c.LookUp(ctx, "ann", key)), "/keys/"+escaped, "", escaped)
		check(errOf(c.Cancel(ctx, "ann", key)), "/keys/"+escaped+"/cancel", "", escaped)
	}
}

func TestOnlyAKeyWithAQuestionMarkIsRepeated(t *testing.T) {
	seen := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen <- r.Header.Get("Cellgate-Idempotency-Key")
		fmt.Fprint(w, "{}")
	}))
	defer server.Close()
	c := newClient(t, nil, server.URL)
	for key, want := range map[string]string{"S?ren": "S%3Fren", "Søren": ""} {
		_, err := c.Deposit(t.Context(), "ann", 5, WithKey(key))
		checkMatches(t, err)
		if got := <-seen; got != want {
			t.Errorf("%q is repeated as %q", key, got)
		}
	}
}
