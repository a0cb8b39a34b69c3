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
	return unmarshalWhole(text, (*struct{ Price int })(i))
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
	err := unmarshalWhole([]byte(`{"Price":5,"Discount":1}`), new(pricedItem))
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
	if err := fit[Sender](&c); err != nil {
		t.Fatal(err)
	}
	return c.decodeMessage(new(Receiver)) != nil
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
	if err := released.decodeMessage(new(order)); err != nil {
		t.Error("a message that 7952cbfe has fitted waits:", err)
	}
}
