package appkit

import (
	"fmt"
	"testing"
)

func TestTenantsKeysNeverMeet(t *testing.T) {
	c := newCluster(t, New("counter", Write("add", "/{id}", func(tx *Tx, _ struct{}) (n int, _ error) {
		tx.Get("n", &n)
		tx.Put("n", n+1)
		return n + 1, nil
	})))
	for _, mark := range []string{"", "again "} {
		for i, tenant := range []string{"", "shop", "bank"} {
			c.tenant = tenant
			if got, want := c.call("add", "ada", "1001", "{}"), fmt.Sprint(mark, i+1); got != want {
				t.Errorf("tenant %q got %s, want %s", tenant, got, want)
			}
		}
	}
}
