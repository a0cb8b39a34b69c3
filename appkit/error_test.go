package appkit

import (
	"io/fs"
	"testing"
)

func TestAnErrorWhoseMethodsPanicFailsOnlyItsRequest(t *testing.T) {
	c := newCluster(t, New("slips", Write("slip", "/v1/things/{id}", func(*Tx, struct{}) (int, error) {
		return 0, (*fs.PathError)(nil)
	})))
	c.expect("500", "slip", "ann", "k", "{}")
}
