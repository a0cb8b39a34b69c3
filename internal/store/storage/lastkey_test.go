package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

func TestAKeyThatWasPastItsTablesLastIsFoundOnceItIsFlushed(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer func() { must(t, e.Close()) }()
	c, _ := e.Copy(1)
	e.States().Expect(1, state.ReadNow)
	await(t, func() bool { _, proven, _ := c.Prove([]byte("key")); return proven })
	for written := range 4 {
		for position := 4; position > 0; position-- {
			value, err := c.Get(fmt.Appendf(nil, "key %d 0", position))
			if err != nil || (value != nil) != (position <= written) {
				t.Errorf("after %d entries, the key of entry %d gives %q, %v", written, position, value, err)
			}
		}
		write(t, e, 1, 1)
		flush(t, e, 1)
	}
}
