package appkit

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

type itinerary struct{ Legs []leg }

func (i *itinerary) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &i.Legs) }

func TestNoVariantDropsAFieldLateInAListThatReadsItself(t *testing.T) {
	if knownbug.Shows(t, `after 2000 cards`) {
		return
	}
	for _, cards := range []int{1, 2000} {
		list := "[" + strings.Repeat(`{"Kind":"card","Data":{"Amount":5,"Tip":1}},`, cards)
		if !waits[any, itinerary](t, list+`{"Kind":"cash","Data":{"Amount":5,"Tip":1}}]`) {
			t.Fatalf("after %d cards, the tip in cash is dropped", cards)
		}
	}
}
