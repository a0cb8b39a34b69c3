package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

func TestADamagedListOfLostWritesIsMendedAndNeverMisread(t *testing.T) {
	losses, loss := keep(t, kv.Changes{}.Add([]byte("row"), []byte("1000")))
	path, whole := losses.pathOf(loss), encodeLoss(loss)
	// restart reports whether a start finds the list.
	restart := func() bool {
		all := OpenLosses(filepath.Dir(losses.dir), nil, func(string, error) {}).all
		if len(all) > 0 && !bytes.Equal(encodeLoss(all[0]), whole) {
			t.Errorf("a start reads %s", encodeLoss(all[0]))
		}
		return len(all) > 0
	}
	for at := range whole {
		flipped := bytes.Clone(whole)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			harmless := restart()
			if fault := losses.Mend(); (fault == nil) != harmless || !restart() {
				t.Fatalf("%s is not mended; the check gave %v", damaged, fault)
			}
		}
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if fault := losses.Mend(); fault != nil || restart() {
		t.Errorf("a list that was deleted comes back, or is a fault: %v", fault)
	}
}
