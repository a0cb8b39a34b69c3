package appkit

import (
	"encoding/json"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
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
	if knownbug.Shows(t, `drops the discount`) {
		return
	}
	err := unmarshalWhole([]byte(`{"Price":5,"Discount":1}`), new(pricedItem))
	if err == nil && !refusesReceiver[pricedItem]() {
		t.Error("the type is accepted, and drops the discount")
	}
}
