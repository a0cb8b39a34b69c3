package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/kv"
)

func TestASnapshotOfAnotherLayoutIsNotCalledDamaged(t *testing.T) {
	if knownbug.Shows(t, `damaged: .* do not add up`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		source, behind := newHolder(t), newHolder(t)
		source.opts.Schema, behind.opts.Schema = kv.Schema{}, keySchema
		for _, h := range []*holder{source, behind} {
			h.restart()
			h.States().Expect(1, state.ReadNow)
			h.age(4)
		}
		time.Sleep(3 * time.Second)
		source.age(1)
		s, _, err := behind.pull(source, diskBytes)
		must(t, err)
		must(t, behind.copy().Install(s))
		if mustDump(t, behind.copy()) != mustDump(t, source.copy()) {
			t.Error("the copies differ")
		}
	})
}
