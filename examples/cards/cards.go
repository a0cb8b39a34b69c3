package main

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/appkit"
)

// Amounts are in cents.
const (
	maxAmount    = 1_000_000_000
	maxBalance   = 1_000_000_000_000
	maxOpenHolds = 100
	maxSeconds   = 30 * 24 * 3600
)

var (
	errAmount    = cellgate.Invalid("amount must be from 1 to 10^9")
	errSeconds   = cellgate.Invalid("seconds must be from 1 to 2592000, which is 30 days")
	errMerchant  = cellgate.Invalid("merchant must be 1 to 128 bytes, with no control character")
	errNoCard    = decline(404, "card_not_found", "the card has never been funded")
	errNoHold    = decline(404, "hold_not_found", "the card has no such hold")
	errHoldTaken = decline(409, "hold_exists", "the card has a hold of this name")
	errNotOpen   = decline(409, "hold_not_open", "the hold has been captured or voided, or has expired")
	errFunds     = decline(422, "insufficient_funds", "less than the amount is available")
	errLimit     = decline(422, "card_limit", "a card has at most 10^12 cents and 100 open holds")
	errOverHold  = decline(422, "over_capture", "the amount is more than was reserved")
)

func decline(status int, code, detail string) error {
	return &cellgate.Problem{Status: status, Code: code, Detail: detail}
}

// Card is the record "card".
type Card struct {
	Available int64 `json:"available"`
	Reserved  int64 `json:"reserved"`
	// Open has about when each open hold expires. Its timer decides, and goes by no wall clock.
	Open map[string]time.Time `json:"open"`
}

// Hold is the record "hold/NAME". It is kept after it has ended.
type Hold struct {
	Merchant string `json:"merchant"`
	Amount   int64  `json:"amount"`
	Captured int64  `json:"captured"`
	// Status is open, captured, voided or expired.
	Status  string    `json:"status"`
	Expires time.Time `json:"expires"`
}

// Merchant is the record "merchant".
type Merchant struct {
	Balance  int64 `json:"balance"`
	Payments int64 `json:"payments"`
}

// Payment is a request's body, and the message to a merchant.
type Payment struct {
	Amount int64 `json:"amount"`
}

// Reservation is the body of a request for a hold.
type Reservation struct {
	Merchant string `json:"merchant"`
	Amount   int64  `json:"amount"`
	Seconds  int64  `json:"seconds"`
}

// load begins every write to a card. A card that was stored before the example had timers may have holds
// without one. Those end here, by the wall clock, so that none is captured late or keeps its money for ever.
func load(tx *appkit.Tx) (card Card, exists bool) {
	tx.Get("card", &card)
	for _, name := range slices.Sorted(maps.Keys(card.Open)) {
		if tx.Now().Before(card.Open[name]) {
			continue
		}
		if _, timed := tx.TimeLeft(name); !timed {
			_ = expire(tx, name) // It cannot fail.
		}
	}
	card = Card{Open: map[string]time.Time{}}
	exists = tx.Get("card", &card)
	return card, exists
}

// end closes an open hold, and frees what is not captured.
func end(tx *appkit.Tx, name string, hold Hold, status string, captured int64) Hold {
	var card Card
	tx.Get("card", &card)
	tx.CancelTimer(name)
	hold.Status, hold.Captured = status, captured
	card.Reserved -= hold.Amount
	card.Available += hold.Amount - captured
	delete(card.Open, name)
	tx.Put("hold/"+name, hold)
	tx.Put("card", card)
	return hold
}

func fund(tx *appkit.Tx, in Payment) (Card, error) {
	card, _ := load(tx)
	switch {
	case in.Amount < 1 || in.Amount > maxAmount:
		return card, errAmount
	case card.Available+card.Reserved+in.Amount > maxBalance:
		return card, errLimit
	}
	card.Available += in.Amount
	tx.Put("card", card)
	return card, nil
}

func reserve(tx *appkit.Tx, in Reservation) (Hold, error) {
	card, exists := load(tx)
	name := tx.Path("hold")
	switch {
	case in.Amount < 1 || in.Amount > maxAmount:
		return Hold{}, errAmount
	case in.Seconds < 1 || in.Seconds > maxSeconds:
		return Hold{}, errSeconds
	case !appkit.ValidName(in.Merchant):
		return Hold{}, errMerchant
	case !exists:
		return Hold{}, errNoCard
	case tx.Get("hold/"+name, new(Hold)):
		return Hold{}, errHoldTaken
	case len(card.Open) >= maxOpenHolds:
		return Hold{}, errLimit
	case card.Available < in.Amount:
		return Hold{}, errFunds
	}
	lasts := time.Duration(in.Seconds) * time.Second
	hold := Hold{Merchant: in.Merchant, Amount: in.Amount, Status: "open", Expires: tx.Now().Add(lasts)}
	card.Available -= in.Amount
	card.Reserved += in.Amount
	card.Open[name] = hold.Expires
	tx.Put("hold/"+name, hold)
	tx.Put("card", card)
	tx.SetTimer(name, lasts, "time_up", name)
	return hold, nil
}

// openHold loads the open hold that the path names.
func openHold(tx *appkit.Tx) (Hold, error) {
	load(tx)
	hold, err := showHold(tx)
	if err == nil && hold.Status != "open" {
		err = errNotOpen
	}
	return hold, err
}

func capture(tx *appkit.Tx, in Payment) (Hold, error) {
	hold, err := openHold(tx)
	switch {
	case err != nil:
		return hold, err
	case in.Amount < 1:
		return hold, errAmount
	case in.Amount > hold.Amount:
		return hold, errOverHold
	}
	// The message commits with the card's change, so the money is never in both places or lost.
	tx.Send("pay", hold.Merchant, in)
	return end(tx, tx.Path("hold"), hold, "captured", in.Amount), nil
}

func void(tx *appkit.Tx, _ struct{}) (Hold, error) {
	hold, err := openHold(tx)
	if err != nil {
		return hold, err
	}
	return end(tx, tx.Path("hold"), hold, "voided", 0), nil
}

// expire runs when a hold's timer fires. If the message had to wait, the hold may have ended meanwhile.
func expire(tx *appkit.Tx, name string) error {
	var hold Hold
	if tx.Get("hold/"+name, &hold) && hold.Status == "open" {
		end(tx, name, hold, "expired", 0)
	}
	return nil
}

// sweep is a write that does nothing but load the card.
func sweep(tx *appkit.Tx, _ struct{}) (Card, error) {
	load(tx)
	return showCard(tx)
}

// pay runs in the merchant's cell.
func pay(tx *appkit.Tx, in Payment) error {
	var m Merchant
	tx.Get("merchant", &m)
	tx.Put("merchant", Merchant{m.Balance + in.Amount, m.Payments + 1})
	return nil
}

func showCard(tx *appkit.Tx) (card Card, err error) {
	if !tx.Get("card", &card) {
		err = errNoCard
	}
	return card, err
}

func showHold(tx *appkit.Tx) (hold Hold, err error) {
	if !tx.Get("hold/"+tx.Path("hold"), &hold) {
		err = errNoHold
	}
	return hold, err
}

func showMerchant(tx *appkit.Tx) (m Merchant, _ error) {
	tx.Get("merchant", &m)
	return m, nil
}
