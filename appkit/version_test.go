package appkit

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// shop returns a version of an application, whose write takes In, passes it on to bob, and counts its runs.
func shop[In any](path string) cellgate.App {
	return New("shop",
		Write("buy", path, func(tx *Tx, in In) (runs int, _ error) {
			tx.Get("runs", &runs)
			tx.Put("runs", runs+1)
			tx.Send("bought", "bob", in)
			return runs + 1, nil
		}),
		Receive("bought", func(tx *Tx, in In) error { tx.Put("last", in); return nil }).Version(1),
		Read("last", "/{id}", func(tx *Tx) (last any, _ error) { tx.Get("last", &last); return last, nil }),
	)
}

type order struct {
	Amount int64  `json:"amount"`
	Memo   string `json:"memo"`
	Limit  *int   `json:"limit"`
	Lines  []struct {
		SKU string `json:"sku"`
	} `json:"lines"`
}

type grownOrder struct {
	Due    time.Time `json:"due"`
	Amount int64     `json:"amount"`
	Note   string    `json:"note"`
	Memo   string    `json:"memo"`
	Limit  *int      `json:"limit"`
	Lines  []struct {
		SKU   string `json:"sku"`
		Count int    `json:"count"`
	} `json:"lines"`
}

type reorderedOrder struct {
	Lines  []map[string]string `json:"lines"`
	Limit  *int                `json:"limit"`
	Memo   string              `json:"memo"`
	Amount int64               `json:"amount"`
}

type otherOrder struct {
	Amount string `json:"amount"`
}

const shopPath = "/{id}/tills/{till}"

// orders were made under the keys 1, 2 and 3. The last gives every field.
var orders = map[string]string{
	"1": `{"amount":9007199254740993}`,
	"2": `{"lines":[{"sku":"a"},{}], "amount":5}`,
	"3": `{"amount":5,"memo":"<é>","limit":0,"lines":[{"sku":"a"}]}`,
}

func (c *cluster) placeOrders() {
	for _, key := range []string{"1", "2", "3"} {
		c.expect(key, "buy", "ada", key, orders[key])
	}
}

func TestARequestGetsItsFirstAnswerUnderAnyLaterVersion(t *testing.T) {
	c := newCluster(t, shop[order](shopPath))
	c.placeOrders()
	c.expect("again 1", "buy", "ada", "1", `{"memo":"","amount":9007199254740993}`)
	for _, app := range []cellgate.App{shop[grownOrder](shopPath), shop[reorderedOrder]("/v2/{id}/{desk}"), shop[otherOrder](shopPath), shop[struct{}](shopPath)} {
		c.upgrade(app)
		for key, body := range orders {
			c.expect("again "+key, "buy", "ada", key, body)
		}
		c.expect("again 2", "buy", "ada", "2", ` { "amount" : 5, "lines":[{"sku":"\u0061"},{}]}`)
	}
	c.expect("400 invalid_request amount is not a field", "buy", "ada", "4", orders["1"])
	c.upgrade(shop[grownOrder](shopPath))
	c.expectOthersRefused("422 key_reused")
}

func (c *cluster) expectOthersRefused(want string) {
	c.Helper()
	c.expect(want, "buy", "ada", "1", `{"amount":9007199254740992}`)
	c.expect(want, "buy", "ada", "1", `{"amount":9007199254740993,"note":"new"}`)
	c.expect(want, "buy", "ada", "1", `{"amount":9007199254740993,"limit":0}`)
	c.expect(want, "buy", "ada", "2", `{"lines":[{},{"sku":"a"}],"amount":5}`)
	c.expect(want, "buy", "ada", "2", `{"lines":[{"sku":"a"},{"count":1}],"amount":5}`)
	c.expect(want, "buy", "ada", "3", `{"amount":5,"limit":0,"lines":[{"sku":"a"}]}`)
}

func TestNoStoreAppliesAnInputOfWhichItWouldDropAField(t *testing.T) {
	c := newCluster(t, shop[order](shopPath))
	c.gateway = shop[grownOrder](shopPath)
	c.expect("503", "buy", "ada", "1", `{"amount":5,"note":"urgent"}`)
	c.expect("503", "buy", "ada", "1", `{"amount":5,"lines":[{"count":2}]}`)
	c.expect("1", "buy", "ada", "2", `{"amount":5}`)
	c.gateway = shop[order](shopPath + "/{drawer}")
	c.expect("503", "buy", "ada", "1", `{"amount":5}`)
	c.carry(1)

	c.upgrade(shop[grownOrder](shopPath))
	c.expect("2", "buy", "ada", "1", `{"amount":6,"note":"urgent"}`)
	c.upgrade(shop[order](shopPath))
	if left := c.carry(2); left != 1 {
		t.Errorf("with an earlier receiver, %d messages are left", left)
	}
	c.upgrade(shop[grownOrder](shopPath))
	if left, last := c.carry(1), c.call("last", "bob", "", ""); left != 0 || !strings.Contains(last, "urgent") {
		t.Errorf("with the later receiver, %d messages are left and it has %s", left, last)
	}
}

func TestAReceiverMayTakeLessThanItsOwnProgramSends(t *testing.T) {
	c := newCluster(t, New("shop",
		Write("buy", shopPath, func(tx *Tx, in order) (int, error) { tx.Send(in.Memo, "bob", in); return 0, nil }),
		Receive("less", func(*Tx, struct{}) error { return nil }),
		Receive("other", func(*Tx, otherOrder) error { return nil }),
	))
	c.expect("0", "buy", "ada", "1", `{"memo":"less"}`)
	c.expect("500", "buy", "ada", "2", `{"memo":"other"}`)
	if left := c.carry(1); left != 0 {
		t.Errorf("%d messages are left", left)
	}
}

func TestAnInputIsMeasuredAsItWasSent(t *testing.T) {
	c := newCluster(t, shop[order](shopPath))
	c.expect("1", "buy", "ada", "1", `{"memo":"`+strings.Repeat("<", MaxInputBytes/4)+`"}`)
	c.expect("400", "buy", "ada", "2", `{"memo":"`+strings.Repeat("x", MaxInputBytes)+`"}`)
}

// costly stands for an input that takes hundreds of times its text's memory, such as a long list of empty structs.
type costly struct{}

var decoders, mostDecoders atomic.Int64

func (*costly) UnmarshalJSON([]byte) error {
	if n := decoders.Add(1); n > 1 {
		mostDecoders.Store(n)
	}
	defer decoders.Add(-1)
	time.Sleep(50 * time.Millisecond)
	return nil
}

func TestBodiesThatMayBeTooLongAreDecodedOneAtATime(t *testing.T) {
	var callers sync.WaitGroup
	for range 4 {
		c := newCluster(t, shop[struct {
			Lines costly
			Memo  string
		}](shopPath))
		callers.Go(func() {
			c.expect("400", "buy", "ada", "1", `{"Lines":{},"Memo":"`+strings.Repeat("x", MaxInputBytes)+`"}`)
		})
	}
	callers.Wait()
	if n := mostDecoders.Load(); n > 1 {
		t.Errorf("%d were decoded at once", n)
	}
}

// Sorting its members took the store's worker 0.6 s.
func TestABodyThatIsTooLongNeverReachesAStore(t *testing.T) {
	const depth = 9000
	body := strings.Repeat(`{"b":`, depth) + `"` + strings.Repeat("x", 900_000) + `"` + strings.Repeat(`,"a":0}`, depth)
	c := newCluster(t, shop[order](shopPath))
	c.placeOrders()
	c.expect("400", "buy", "ada", "1", body)
	if cmd := c.gateway.Endpoints[0].Parse(&request{id: "ada", key: "1", body: body}); len(cmd.Body) > 200 {
		t.Errorf("the command has %d bytes", len(cmd.Body))
	}
}

// ee73f9b took such a body, so its repeat must get the first answer.
func TestABodyIsNotTooLongForTheEmptyFieldsThatItSpellsOut(t *testing.T) {
	type line struct {
		Note string `json:"note,omitempty"`
	}
	c := newCluster(t, shop[struct{ Lines []line }](shopPath))
	body := `{"Lines":[{}` + strings.Repeat(`,{"note":""}`, MaxInputBytes/10) + `]}`
	c.expect("1", "buy", "ada", "1", body)

	c.upgrade(shop[struct{ Lines []struct{} }](shopPath))
	c.expect("again 1", "buy", "ada", "1", body)
	c.expect("400", "buy", "ada", "2", body)
}

func TestARepeatIsNotTooLargeForTheFieldsThatItsStructHasGained(t *testing.T) {
	c := newCluster(t, shop[struct{ Lines []struct{} }](shopPath))
	body := `{"Lines":[{}` + strings.Repeat(`,{}`, MaxInputBytes/4) + `]}`
	c.expect("1", "buy", "ada", "1", body)

	c.upgrade(shop[struct {
		Lines []struct{ Ordered, Packed, Sent, Paid time.Time }
	}](shopPath))
	c.expect("again 1", "buy", "ada", "1", body)
	c.expect("400", "buy", "ada", "2", body)
}

func TestAWriteTakesNumbersAndDurationsAsEncodingJSONWritesThem(t *testing.T) {
	type lease struct {
		Price json.Number
		Rates map[json.Number]*json.Number
		Term  time.Duration
	}
	c := newCluster(t, New("shop", Write("let", shopPath, func(_ *Tx, in lease) (lease, error) { return in, nil })))
	const body = `{"Price":12345678901234567890.50,"Rates":{"1":1e-2,"2":null},"Term":1500000000}`
	c.expect(body, "let", "ada", "1", body)
	c.expect("again "+body, "let", "ada", "1", body)
	c.expect("422 key_reused", "let", "ada", "1", strings.Replace(body, ".50", ".51", 1))
	c.expect(`{"Price":7,"Rates":null,"Term":0}`, "let", "ada", "2", `{"Price":"7"}`) // All that ee73f9b took.
	for _, bad := range []string{`{"Price":"seven"}`, `{"Price":true}`, `{"Price":[7]}`, `{"Term":"1s"}`, `{"Term":1.5}`} {
		c.expect("400", "let", "ada", "3", bad)
	}
}

// cents reads euros, and has no encoding of its own.
type cents struct{ n int64 }

func (c *cents) UnmarshalJSON(text []byte) error {
	euros, err := strconv.ParseFloat(string(text), 64)
	c.n = int64(math.Round(euros * 100))
	return err
}

func TestAFunctionGetsWhatTheCallerSentThoughItsInputCannotBeEncoded(t *testing.T) {
	type charge struct {
		Amount  cents    `json:"amount"`
		Allowed []string `json:"allowed,omitempty"`
	}
	c := newCluster(t, New("shop", Write("charge", shopPath, func(_ *Tx, in charge) ([]any, error) {
		return []any{in.Amount.n, in.Allowed != nil}, nil
	})))
	c.expect("[1250,true]", "charge", "ada", "1", `{"amount":12.50,"allowed":[]}`)
	c.expect("again [1250,true]", "charge", "ada", "1", `{"allowed":[],"amount":12.50}`)
	c.expect("422 key_reused", "charge", "ada", "1", `{"amount":99,"allowed":[]}`)
	c.expect("422 key_reused", "charge", "ada", "1", `{}`)
}

func TestAReceiverGetsWhatWasSentThoughItsInputCannotBeEncoded(t *testing.T) {
	type credit struct {
		Amount cents `json:"amount"`
	}
	type feeCredit struct {
		Amount cents `json:"amount"`
		Fee    cents `json:"fee"`
	}
	version := func(receiver Op) cellgate.App {
		return New("shop", receiver,
			Write("buy", shopPath, func(tx *Tx, in map[string]any) (int, error) { tx.Send("credit", "bob", in); return 0, nil }),
			Read("last", "/{id}", func(tx *Tx) (last int64, _ error) { tx.Get("last", &last); return last, nil }),
		)
	}
	earlier := version(Receive("credit", func(tx *Tx, in credit) error { tx.Put("last", in.Amount.n); return nil }).Version(1))
	later := version(Receive("credit", func(tx *Tx, in feeCredit) error { tx.Put("last", in.Amount.n-in.Fee.n); return nil }).Version(1))

	c := newCluster(t, earlier)
	c.expect("0", "buy", "ada", "1", `{"amount":12.34,"note":"unwanted"}`)
	c.carry(1)
	c.expect("1234", "last", "bob", "", "")

	c.upgrade(later)
	c.expect("0", "buy", "ada", "2", `{"Amount":5,"a/b":[1],"fee":1,"note":"unwanted"}`)
	if c.upgrade(earlier); c.carry(2) != 1 {
		t.Error("a receiver that lacks the fee took the message")
	}
	c.upgrade(later)
	c.carry(1)
	c.expect("400", "last", "bob", "", "")
}

func TestAStoreThatLacksAnOperationNeverDeniesItsWrites(t *testing.T) {
	c := newCluster(t, shop[order](shopPath))
	c.placeOrders()
	later := c.gateway
	c.upgrade(jobs)
	c.gateway = later
	c.expect("again 1", "buy", "ada", "1", orders["1"])
	c.expect("503", "buy", "ada", "4", orders["1"])

	// This store has not looked the key up, so an earlier attempt may have been applied.
	cmd := later.Endpoints[0].Parse(&request{id: "ada", key: "1", body: orders["1"]})
	if answer, err := render(nil, cellgate.Reply{Command: cmd.Body, Result: refusal(unrecorded, errCommand)}); err == nil {
		t.Errorf("a command that the store could not read got %+v", answer.Problem)
	}
}
