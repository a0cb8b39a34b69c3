package appkit

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// relay returns a version of an application whose write has a message sent to bob: at once, or by a timer of his.
func relay(receiver Op) cellgate.App {
	return New("relay", receiver,
		Write("send", "/{id}/send", func(tx *Tx, in envelope) (int, error) { tx.Send("take", "bob", in.Message); return 0, nil }),
		Write("set", "/{id}/set", func(tx *Tx, in envelope) (int, error) { tx.SetTimer("t", 0, "take", in.Message); return 0, nil }),
		Read("taken", "/{id}", func(tx *Tx) (taken []string, _ error) { tx.Get("taken", &taken); return taken, nil }),
	)
}

type envelope struct{ Message json.RawMessage }

func enclose(message string) string { return `{"Message":` + message + `}` }

// taker records the end of each input.
func taker[In any]() Op {
	return Receive("take", func(tx *Tx, in In) error {
		var taken []string
		tx.Get("taken", &taken)
		text := fmt.Sprint(in)
		tx.Put("taken", append(taken, text[max(len(text)-12, 0):]))
		return nil
	})
}

// expectWait demands that a later version's message waits at an earlier receiver, and then reaches its own whole and once.
func expectWait(t *testing.T, earlier, later Op, body, want string) {
	t.Helper()
	c := newCluster(t, relay(later))
	c.expect("0", "send", "ada", "1", enclose(body))
	c.upgrade(relay(earlier))
	if left := c.carry(2); left != 1 {
		t.Errorf("the earlier receiver has taken %s", c.call("taken", "bob", "", ""))
	}
	c.upgrade(relay(later))
	c.carry(2)
	c.expect(fmt.Sprintf("[%q]", want), "taken", "bob", "", "")
}

// lax reads itself, and ignores what it has no place for.
type lax[V any] struct{ value V }

func (l *lax[V]) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &l.value) }

// strict reads itself, and refuses unknown fields.
type strict[V any] struct{ value V }

func (s *strict[V]) UnmarshalJSON(text []byte) error { return unmarshalKnown(text, &s.value) }

func TestNoVariantDropsAFieldLateInAListThatReadsItself(t *testing.T) {
	type card struct{ Amount, Tip int }
	type legs[Cash any] []struct {
		Card card
		Cash Cash
	}
	for _, cards := range []int{1, 2000} {
		list := "[" + strings.Repeat(`{"Card":{"Amount":5,"Tip":1}},`, cards) + `{"Cash":{"Amount":5,"Tip":1}}]`
		expectWait(t, taker[lax[legs[struct{ Amount int }]]]().Version(1), taker[lax[legs[card]]]().Version(2), list, " 0} {5 1}}]}")
	}
}

func TestNoArrayDropsAnItemBehindListsOfManyLengths(t *testing.T) {
	type order[Parts any] struct {
		Lists [][]int
		Parts Parts
	}
	var lists [][]int
	for i := range 60 {
		lists = append(lists, make([]int, i+1))
	}
	body := fmt.Sprintf(`{"Lists":%s,"Parts":[100,20,3]}`, marshal(lists))
	expectWait(t, taker[strict[order[[2]int]]]().Version(2), taker[strict[order[[3]int]]]().Version(10), body, "[100 20 3]}}")
}

// formula keeps a function, so that no two of its values are equal.
type formula[Args any] struct {
	strict[struct{ Args Args }]
	apply func()
}

func (f *formula[Args]) UnmarshalJSON(text []byte) error {
	f.apply = func() {}
	return f.strict.UnmarshalJSON(text)
}

func (f formula[Args]) String() string { return fmt.Sprint(f.value.Args) }

func TestNoArrayDropsAnItemInATypeThatCannotBeCompared(t *testing.T) {
	expectWait(t, taker[formula[[2]int]]().Version(1), taker[formula[[3]int]]().Version(2), `{"Args":[1,2,3]}`, "[1 2 3]")
}

func TestAPlainTypeWaitsForAFieldOrForAVersion(t *testing.T) {
	type price struct{ Cents int }
	expectWait(t, taker[price](), taker[struct{ Cents, Fee int }](), `{"Cents":5,"Fee":1}`, "{5 1}")
	expectWait(t, taker[price]().Version(3), taker[struct{ Cents, Fee int }]().Version(3), `{"Cents":5,"Fee":1}`, "{5 1}")
	expectWait(t, taker[price](), taker[price]().Version(2), `{"Cents":5}`, "{5}")
}

func TestALaterReceiverTakesEarlierMessagesInOrder(t *testing.T) {
	c := newCluster(t, relay(taker[[1]int]().Version(1)))
	c.expect("0", "send", "ada", "1", enclose(`[1]`))
	c.upgrade(relay(taker[[2]int]().Version(2)))
	c.expect("0", "send", "ada", "2", enclose(`[1,2]`))
	c.upgrade(relay(taker[[3]int]().Version(3)))
	c.carry(1)
	c.expect(`["[1 0 0]","[1 2 0]"]`, "taken", "bob", "", "")
}

func TestATimersMessageKeepsItsVersion(t *testing.T) {
	earlier, later := relay(taker[[1]int]().Version(1)), relay(taker[[2]int]().Version(2))
	c := newCluster(t, later)
	c.expect("0", "set", "bob", "1", enclose(`[1,2]`))
	c.upgrade(earlier)
	c.fire(cellgate.CellOf("bob"), 0, keyOf(tableTimer, "bob", "t"))
	if c.carry(2) != 1 {
		t.Error("the earlier receiver has taken it")
	}
	c.upgrade(later)
	c.carry(1)
	c.expect(`["[1 2]"]`, "taken", "bob", "", "")
}

func TestNoVersionIsSentUntilTheClusterIsFinalized(t *testing.T) {
	c := newCluster(t, relay(taker[[2]int]().Version(1)))
	c.version = cellgate.V1
	c.expect("0", "send", "ada", "1", enclose(`[1,2]`))
	c.upgrade(relay(taker[[3]int]().Version(2)))
	c.expect("409 not_finalized", "send", "ada", "2", enclose(`[1,2,3]`))
	c.expect("409 not_finalized", "set", "bob", "3", enclose(`[1,2,3]`))
	c.carry(1)
	c.expect(`["[1 2 0]"]`, "taken", "bob", "", "")
	c.version = cellgate.V2
	c.expect("0", "send", "ada", "2", enclose(`[4,5,6]`))
	c.carry(1)
	c.expect(`["[1 2 0]","[4 5 6]"]`, "taken", "bob", "", "")
}

func TestAReceiverThatSendsAVersionWaitsUntilTheClusterIsFinalized(t *testing.T) {
	c := newCluster(t, New("relay",
		Write("send", "/{id}", func(tx *Tx, _ struct{}) (int, error) { tx.Send("pass", "cy", 1); return 0, nil }),
		Receive("pass", func(tx *Tx, n int) error { tx.Send("take", "bob", n); return nil }),
		taker[int]().Version(2),
	))
	c.version = cellgate.V1
	c.expect("0", "send", "ada", "1", `{}`)
	if c.carry(2) != 1 || c.states[cellgate.CellOf("bob")] != nil {
		t.Error("the message has been passed on")
	}
	c.version = cellgate.V2
	if c.carry(3) != 0 || c.states[cellgate.CellOf("bob")] == nil {
		t.Error("the message has not been passed on")
	}
}

// In the kept cluster, ada had sent [1,2] to relay(taker[strict[[2]int]]()), and bob had set a timer with [3,4].
func TestMessagesOfB12e7723AreDelivered(t *testing.T) {
	c := keptCluster(t, "messages-b12e7723", relay(taker[strict[[3]int]]().Version(2)))
	c.carry(1)
	c.fire(cellgate.CellOf("bob"), 0, keyOf(tableTimer, "bob", "t"))
	c.expect(`["{[1 2 0]}","{[3 4 0]}"]`, "taken", "bob", "", "")
}

func refusalOf(define func() Op) (text string) {
	defer func() {
		if cause := recover(); cause != nil {
			text = fmt.Sprint(cause)
		}
	}()
	New("app", define())
	return ""
}

// uuid is an array that is read from a string.
type uuid [16]byte

func (u *uuid) UnmarshalText(text []byte) error { copy(u[:], text); return nil }

func TestAReceiverThatCouldDropAPartMustDeclareAVersion(t *testing.T) {
	type hidden struct{ Parts [2]int }
	type dated struct {
		time.Time
		Note string
	}
	for part, op := range map[string]Op{
		"[2]int":      taker[struct{ *hidden }](),
		"[1]string":   taker[[]map[string]*[1]string](),
		"lax[int]":    taker[struct{ Items map[string][]*lax[int] }](),
		"strict[int]": taker[strict[int]](),
		"dated":       taker[dated](),
	} {
		if text := refusalOf(func() Op { return op }); !strings.Contains(text, part) || !strings.Contains(text, "Version(1)") {
			t.Errorf("a receiver of %s gives %q", part, text)
		}
		if text := refusalOf(func() Op { return op.Version(1) }); text != "" {
			t.Error(text)
		}
	}
	type plain struct {
		At     time.Time
		Total  *big.Int
		Rest   json.RawMessage
		Any    any
		ID     uuid
		From   netip.Addr
		Parts  []plain
		Cached lax[int] `json:"-"`
		_      [2]int
	}
	if text := refusalOf(taker[plain]); text != "" {
		t.Error(text)
	}
	read := Read("read", "/{id}", func(*Tx) (int, error) { return 0, nil })
	if refusalOf(func() Op { return taker[int]().Version(0) }) == "" || refusalOf(func() Op { return read.Version(1) }) == "" {
		t.Error("a version that means nothing is taken")
	}
}

// counted counts the times that it is read.
type counted struct{ lax[any] }

var countedReads int

func (c *counted) UnmarshalJSON(text []byte) error { countedReads++; return c.lax.UnmarshalJSON(text) }

func TestAMessageIsDecodedOnceAtEachEnd(t *testing.T) {
	c := newCluster(t, relay(taker[counted]().Version(1)))
	countedReads = 0
	c.expect("0", "send", "ada", "1", enclose(`{"a":[{"b":1},{"c":[2,3]}]}`))
	if left := c.carry(1); left != 0 || countedReads != 2 {
		t.Errorf("it was decoded %d times, and %d are left", countedReads, left)
	}
}

// Without that mark, b12e7723 would run a message whose array has grown since, and drop its last items.
func TestAMessageAsksToBeProbedWhileAStoreMayRunB12e7723(t *testing.T) {
	for cluster, want := range map[cellgate.Version]bool{cellgate.V1: true, cellgate.V2: false} {
		c := taker[[3]int]().Version(1).message("bob", [3]int{1, 2, 3}, cluster)
		if slices.Contains(c.params, param{name: "p"}) != want {
			t.Errorf("at version %d its marks are %v", cluster, c.params)
		}
	}
}
