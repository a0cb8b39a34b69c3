package appkit

import (
	"encoding/json"
	"math/big"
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
