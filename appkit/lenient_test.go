package appkit

import (
	"encoding/json"
	"errors"
	"math/big"
	"strings"
	"testing"
	"time"
)

type laxItem struct{ Price int }

func (i *laxItem) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, (*struct{ Price int })(i))
}

type strictItem struct{ Price int }

func (i *strictItem) UnmarshalJSON(text []byte) error {
	return unmarshalWhole(text, (*struct{ Price int })(i), new(int))
}

func refusesReceiver[In any]() (refused bool) {
	defer func() { refused = recover() != nil }()
	Receive("order", func(*Tx, In) error { return nil })
	return false
}

func TestAReceiverThatWouldDropALaterVersionsFieldIsRefused(t *testing.T) {
	if !refusesReceiver[laxItem]() || !refusesReceiver[struct{ Items map[string][]*laxItem }]() {
		t.Error("a type that drops fields is accepted")
	}
	type order struct {
		Item   strictItem
		At     time.Time
		Total  *big.Int
		Rest   json.RawMessage
		Parts  []order
		Cached laxItem `json:"-"`
	}
	if refusesReceiver[order]() {
		t.Error("a type that drops nothing is refused")
	}
}

// pricedItem refuses an empty object, and drops unknown fields.
type pricedItem struct{ Price int }

func (i *pricedItem) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*laxItem)(i))
	if err == nil && i.Price == 0 {
		return errors.New("an item needs a price")
	}
	return err
}

func TestAReceiverThatDemandsOneFieldAndDropsOthersIsRefused(t *testing.T) {
	err := unmarshalWhole([]byte(`{"Price":5,"Discount":1}`), new(pricedItem), new(int))
	if err == nil && !refusesReceiver[pricedItem]() {
		t.Error("the type is accepted, and drops the discount")
	}
}

// basket refuses unknown fields of its own, and its items do not.
type basket struct{ Items []pricedItem }

func (b *basket) UnmarshalJSON(text []byte) error {
	return unmarshalKnown(text, (*struct{ Items []pricedItem })(b))
}

// waits reports whether a receiver of one version leaves a message that was fitted to another.
func waits[Sender, Receiver any](t *testing.T, text string) bool {
	t.Helper()
	c := call{input: []byte(text)}
	if err := fit[Sender](&c, new(int)); err != nil {
		t.Fatal(err)
	}
	return c.decodeMessage(new(Receiver), new(int)) != nil
}

func TestAMessageWaitsOnlyIfItsReceiverWouldDropAPartOfIt(t *testing.T) {
	type order struct {
		Basket *basket
		Split  [2]int
	}
	many := `{"Basket":{"Items":[` + strings.Repeat(`{"Price":1},`, 10_000)
	for _, text := range []string{many + `{"price":5}]}}`, `{"Split":[1,2]}`} {
		if waits[any, order](t, text) {
			t.Errorf("%.40s waits", text)
		}
	}
	for _, text := range []string{many + `{"Price":5,"Discount":1}]}}`, `{"Split":[1,2,3]}`} {
		if !waits[any, order](t, text) {
			t.Errorf("%.40s is taken in part", text)
		}
	}
	if waits[order, order](t, `{"Split":[1,2,3]}`) {
		t.Error("a message waits for an item that its sender's own receiver does not want")
	}
	released := call{params: []param{fitted}, input: []byte(`{"Split":[1,2,3]}`)}
	if err := released.decodeMessage(new(order), new(int)); err != nil {
		t.Error("a message that 7952cbfe has fitted waits:", err)
	}
}

// viaMap reads itself through a map, and so refuses an unknown field only if its value is no V.
type viaMap[V any] struct{ Price, Tax V }

func (i *viaMap[V]) UnmarshalJSON(text []byte) error {
	var fields map[string]V
	err := json.Unmarshal(text, &fields)
	i.Price, i.Tax = fields["Price"], fields["Tax"]
	return err
}

// pricedViaMap also refuses an empty object.
type pricedViaMap[V any] viaMap[V]

func (i *pricedViaMap[V]) UnmarshalJSON(text []byte) error {
	if !strings.Contains(string(text), `"Price"`) {
		return errors.New("an item needs a price")
	}
	return (*viaMap[V])(i).UnmarshalJSON(text)
}

// wholeMap keeps every field.
type wholeMap[V any] struct{ fields map[string]V }

func (m *wholeMap[V]) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &m.fields) }

func expectNoDropViaMap[V any](t *testing.T, some, zero string) {
	t.Helper()
	known := `{"Tax":` + zero + `,"Price":` + some
	later := known + `,"Discount":` + some + `}`
	if !waits[any, pricedViaMap[V]](t, later) || !waits[any, map[int]viaMap[V]](t, `{"7":`+later+`}`) {
		t.Errorf("%s is taken in part", later)
	}
	if waits[any, pricedViaMap[V]](t, known+`}`) || waits[any, wholeMap[V]](t, later) || refusesReceiver[wholeMap[V]]() {
		t.Errorf("a message of %T waits, though nothing is dropped", *new(V))
	}
}

func TestATypeThatReadsItselfThroughAMapDropsNoField(t *testing.T) {
	if !refusesReceiver[viaMap[string]]() || !refusesReceiver[viaMap[bool]]() {
		t.Error("a type that drops fields is accepted")
	}
	expectNoDropViaMap[string](t, `"5"`, `""`)
	expectNoDropViaMap[int](t, `1`, `0`)
	expectNoDropViaMap[bool](t, `true`, `false`)
	expectNoDropViaMap[[]int](t, `[5]`, `[]`)
	expectNoDropViaMap[struct{ Cents int }](t, `{"Cents":5}`, `{"Cents":0}`)
	expectNoDropViaMap[*struct{ Cents int }](t, `{"Cents":5}`, `null`)
	expectNoDropViaMap[time.Time](t, `"2027-01-02T03:04:05Z"`, `"0001-01-01T00:00:00Z"`)
}

// leg is a tagged union, of which only a card has a tip.
type leg struct{ amount, tip int }

func (l *leg) UnmarshalJSON(text []byte) error {
	var head struct {
		Kind string
		Data json.RawMessage
	}
	if err := json.Unmarshal(text, &head); err != nil {
		return err
	}
	switch head.Kind {
	case "card":
		return json.Unmarshal(head.Data, &struct{ Amount, Tip *int }{&l.amount, &l.tip})
	case "cash":
		return json.Unmarshal(head.Data, &struct{ Amount *int }{&l.amount})
	}
	return errors.New("unknown kind")
}

func TestNoVariantOfAUnionDropsAFieldThatAnotherHas(t *testing.T) {
	const card = `{"Kind":"card","Data":{"Amount":5,"Tip":1}},`
	for _, cards := range []int{1, 2000} {
		list := "[" + strings.Repeat(card, cards)
		if !waits[any, []leg](t, list+`{"Kind":"cash","Data":{"Amount":5,"Tip":1}}]`) {
			t.Errorf("after %d cards, the tip in cash is dropped", cards)
		}
		if waits[any, []leg](t, list+`{"Kind":"cash","Data":{"Amount":5}}]`) {
			t.Errorf("a message with %d cards waits, though nothing is dropped", cards)
		}
	}
}

func TestAMessageThatItsSenderHadNoTimeToTryStillWaits(t *testing.T) {
	c, work := call{input: []byte(`{"Price":5,"Discount":1}`)}, maxWorkBytes
	if err := fit[pricedItem](&c, &work); err != nil || work != maxWorkBytes {
		t.Fatalf("the sender decoded %d bytes more: %v", work-maxWorkBytes, err)
	}
	if c.decodeMessage(new(pricedItem), new(int)) == nil {
		t.Error("the discount is dropped")
	}
}

// split refuses unknown fields.
type split[Parts any] struct{ Parts Parts }

func (s *split[Parts]) UnmarshalJSON(text []byte) error {
	return unmarshalKnown(text, (*struct{ Parts Parts })(s))
}

// tagSet reads a list in which a repeated item makes no difference.
type tagSet map[string]bool

func (s *tagSet) UnmarshalJSON(text []byte) error {
	var tags []string
	err := json.Unmarshal(text, &tags)
	*s = tagSet{}
	for _, tag := range tags {
		(*s)[tag] = true
	}
	return err
}

// retired takes a field that it no longer needs.
type retired struct{}

func (*retired) UnmarshalJSON([]byte) error { return nil }

func TestAnArrayBeneathAStrictTypeDropsNoItem(t *testing.T) {
	for name, waited := range map[string]bool{
		"numbers":  waits[split[[3]int], split[[2]int]](t, `{"Parts":[100,20,3]}`),
		"a one":    waits[any, split[[2]int]](t, `{"Parts":[1,1,1]}`),
		"objects":  waits[any, split[[1]struct{ Price int }]](t, `{"Parts":[{"Price":1},{"Price":2}]}`),
		"anything": waits[any, split[[1]any]](t, `{"Parts":[1,2]}`),
		"nested":   waits[any, split[[][2]int]](t, `{"Parts":[`+strings.Repeat(`[1,2],`, 1000)+`[1,2,3]]}`),
	} {
		if !waited {
			t.Errorf("%s: an item is dropped", name)
		}
	}
	for name, waited := range map[string]bool{
		"a full array":    waits[any, split[[3]int]](t, `{"Parts":[100,20,0]}`),
		"a short array":   waits[any, split[[3]int]](t, `{"Parts":[1,1]}`),
		"a slice":         waits[any, split[[]any]](t, `{"Parts":[1,"?",true,null]}`),
		"a set":           waits[any, split[tagSet]](t, `{"Parts":["?","?"]}`),
		"a retired field": waits[any, split[retired]](t, `{"Parts":[1,2]}`),
	} {
		if waited {
			t.Errorf("%s: the message waits, though nothing is dropped", name)
		}
	}
}
