package event

import (
	"errors"
	"maps"
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

// outage has lost the append-only rows and the index's that an earlier state had.
type outage struct{ present, cold kv.Memory }

func (o outage) Get(key []byte) ([]byte, error) {
	if (key[0] == 'l' || key[0] == 'z') && o.cold[string(key)] != nil {
		return nil, ErrLater
	}
	return o.present.Get(key)
}

func TestAReaderThatIsUpToDateNeedsNoColdRow(t *testing.T) {
	r := newRig(t, false)
	r.term = Term{MayBegin: true, WasEmpty: true}
	r.write("l1=a", "l2=b")
	at := r.expect(Position{Stage: Start}, "l1=a", "l2=b")
	state := outage{r.Memory, maps.Clone(r.Memory)}
	r.write("l3=c", "r=d", "l4=no", "r=")
	r.write("l5=e")
	if page, err := Read(state, r.schema, r.term, Query{at, 9}); err != nil || len(page.Events) != 4 || page.Verdict != End {
		t.Errorf("it gets %+v, %v", page, err)
	}
	otherHistory, withinRow := at, at
	otherHistory.Sum++
	withinRow.Left++
	for _, at := range []Position{otherHistory, withinRow} {
		if page, err := Read(state, r.schema, r.term, Query{at, 9}); !errors.Is(err, ErrLater) || len(page.Events) > 0 {
			t.Errorf("at %+v it gets %+v, %v", at, page, err)
		}
	}
}
