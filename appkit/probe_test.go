package appkit

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// sealed refuses unknown fields, counts the bytes that it is given, and encodes none of what it reads.
type sealed[V any] struct{ value V }

var sealedBytes int

func (s *sealed[V]) UnmarshalJSON(text []byte) error {
	sealedBytes += len(text)
	return unmarshalKnown(text, &s.value)
}

type stockLines struct{ Lines map[string]map[string]int }

func TestATypeThatEncodesWhatItReadsIsNotTried(t *testing.T) {
	text := marshal(newStock(30))
	stockBytes = 0
	if err := unmarshalWhole(text, new(stock), new(int)); err != nil || stockBytes > 2*len(text) {
		t.Errorf("the message was decoded %d times: %v", stockBytes/len(text), err)
	}
}

func growingLists(n int) [][]int {
	lists := make([][]int, n)
	for i := range lists {
		lists[i] = make([]int, i+1)
	}
	return lists
}

func TestTrialsAreInProportionToTheirMessage(t *testing.T) {
	for name, c := range map[string]struct {
		text []byte
		into any
	}{
		"objects of many kinds": {marshal(newStock(30)), new(sealed[stockLines])},
		"lists of many lengths": {marshal(growingLists(60)), new(sealed[[][]int])},
	} {
		sealedBytes = 0
		work := 0
		if err := unmarshalWhole(c.text, c.into, &work); err != nil || sealedBytes > 24*len(c.text) {
			t.Errorf("%s: the message was decoded %d times: %v", name, sealedBytes/len(c.text), err)
		}
		if work < sealedBytes-len(c.text) {
			t.Errorf("%s: %d of %d bytes count as work", name, work, sealedBytes)
		}
	}
}

func TestAnArrayIsTriedBeforeObjectsOfManyKinds(t *testing.T) {
	type order struct {
		Stock stockLines
		Parts [2]int
	}
	start := `{"Stock":` + string(marshal(newStock(400)))
	if !waits[any, sealed[order]](t, start+`,"Parts":[1,2,3]}`) || !waits[any, split[order]](t, `{"Parts":`+start+`,"Parts":[1,2,3]}}`) {
		t.Error("an item is dropped")
	}
}

// fare is a tagged union that encodes what it reads. Only a card's tip is read.
type fare struct {
	Kind string
	Tip  int
}

type fares []fare

func (f *fares) UnmarshalJSON(text []byte) error {
	var list []struct {
		Kind string
		Tip  json.RawMessage
	}
	err := json.Unmarshal(text, &list)
	*f = make(fares, len(list))
	for i, item := range list {
		if (*f)[i].Kind = item.Kind; item.Kind == "card" && item.Tip != nil {
			err = errors.Join(err, json.Unmarshal(item.Tip, &(*f)[i].Tip))
		}
	}
	return err
}

func TestAVariantThatEncodesWhatItReadsDropsNoFieldLateInAList(t *testing.T) {
	cards := strings.Repeat(`{"Kind":"card","Tip":1},`, 500)
	for tip, want := range []bool{false, true} {
		if waits[any, fares](t, fmt.Sprintf(`[%s{"Kind":"cash","Tip":%d}]`, cards, tip)) != want {
			t.Errorf("with a tip of %d in cash, waiting should be %v", tip, want)
		}
	}
}

// shy panics if it is encoded.
type shy struct{ pricedItem }

func (shy) MarshalJSON() ([]byte, error) { panic("not for encoding") }

func TestATypeThatCannotBeEncodedIsStillTried(t *testing.T) {
	if waits[any, shy](t, `{"Price":5}`) || !waits[any, shy](t, `{"Price":5,"Discount":1}`) {
		t.Error("a message must wait just if it has a discount")
	}
}

func TestNoArrayDropsAnItemBehindListsOfManyLengths(t *testing.T) {
	if knownbug.Shows(t, `behind 60 lists`) {
		return
	}
	type order struct {
		Lists [][]int
		Parts [2]int
	}
	for _, n := range []int{8, 60} {
		if !waits[any, sealed[order]](t, fmt.Sprintf(`{"Lists":%s,"Parts":[%s1]}`, marshal(growingLists(n)), strings.Repeat("1,", 99))) {
			t.Fatalf("behind %d lists, an item is dropped", n)
		}
	}
}
