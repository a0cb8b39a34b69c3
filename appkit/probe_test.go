package appkit

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// sealed refuses unknown fields, and counts the bytes that it is given.
type sealed[V any] struct{ value V }

var sealedBytes int

func (s *sealed[V]) UnmarshalJSON(text []byte) error {
	sealedBytes += len(text)
	return unmarshalKnown(text, &s.value)
}

type stockLines struct{ Lines map[string]map[string]int }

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

// shy counts the times that it is encoded.
type shy struct{ pricedItem }

var shyEncodings int

func (shy) MarshalJSON() ([]byte, error) {
	shyEncodings++
	return []byte(`{}`), nil
}

// What a type has read may have a cycle, whose encoding would end the process, or share parts that multiply.
func TestWhatAReceiverHasReadIsNotEncoded(t *testing.T) {
	if err := unmarshalWhole([]byte(`{"Price":5}`), new(shy), new(int)); err != nil || shyEncodings > 0 {
		t.Errorf("it was encoded %d times: %v", shyEncodings, err)
	}
	if unmarshalWhole([]byte(`{"Price":5,"Discount":1}`), new(shy), new(int)) == nil {
		t.Error("a discount is dropped")
	}
}

// parcels ignores the unknown fields of its lines.
type parcels struct{ lines [][]struct{ Price int } }

func (p *parcels) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &p.lines) }

func TestListsOfManyLengthsHideNoDroppedField(t *testing.T) {
	for line, dropped := range map[string]bool{`{"Price":5}`: false, `{"Price":5,"Discount":1}`: true} {
		var lists []string
		for n := range 40 {
			lists = append(lists, "["+strings.Repeat(line+",", n)+line+"]")
		}
		if waits[any, parcels](t, "["+strings.Join(lists, ",")+"]") != dropped {
			t.Errorf("with lines of %s, waiting should be %v", line, dropped)
		}
	}
}

// ring leaves out the last point, which repeats the first.
type ring struct{ points []json.RawMessage }

func (r *ring) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, &r.points)
	r.points = r.points[:max(len(r.points)-1, 0)]
	return err
}

func TestAListThatSkipsItsLastItemIsNoShortArray(t *testing.T) {
	if waits[any, ring](t, `[4,5,6,4]`) {
		t.Error("a sound message waits")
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

// formula refuses unknown fields, and keeps a function, so that no two of its values are equal.
type formula struct {
	sealed[struct{ Args [2]int }]
	apply func()
}

func (f *formula) UnmarshalJSON(text []byte) error {
	f.apply = func() {}
	return f.sealed.UnmarshalJSON(text)
}

func TestNoArrayDropsAnItemInATypeThatCannotBeCompared(t *testing.T) {
	if knownbug.Shows(t, `an item is dropped`) {
		return
	}
	if !waits[any, formula](t, `{"Args":[1,2,3]}`) {
		t.Error("an item is dropped")
	}
}
