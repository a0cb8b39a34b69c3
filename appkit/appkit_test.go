package appkit

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// note asks for Text to be added to the list of each id in To, and then passed on to Next.
type note struct {
	To         []string
	Text, Next string
	Then       string
}

// refuseNotes breaks the receiver.
var refuseNotes bool

var notes = New("notes",
	Write("post", "/v1/{id}/notes", func(tx *Tx, n note) (string, error) {
		tx.Put("last", n.Text)
		for _, to := range n.To {
			tx.Send("add", to, n)
		}
		switch n.Then {
		case "decline":
			return "", cellgate.Invalid("declined")
		case "fail":
			return "", errors.New("failed")
		case "panic":
			panic("a bug")
		case "grow":
			tx.Put("large", strings.Repeat("x", MaxChangeBytes))
		}
		return n.Text, nil
	}),
	Receive("add", func(tx *Tx, n note) error {
		var list []string
		tx.Get("list", &list)
		tx.Put("list", append(list, n.Text))
		if n.Next != "" {
			tx.Send("add", n.Next, note{Text: n.Text})
		}
		if refuseNotes {
			return errors.New("broken")
		}
		return nil
	}),
	Read("list", "/v1/{id}", func(tx *Tx) (list []string, _ error) { tx.Get("list", &list); return list, nil }),
	Read("scribble", "/v1/{id}/scribble", func(tx *Tx) (int, error) { tx.Put("x", 1); return 0, nil }),
)

// home is a cell whose every entry is applied at once.
type home struct {
	cellgate.Machine
	id    cellgate.Cell
	state kv.Memory
	last  cellgate.Mark
}

type world map[cellgate.Cell]*home

func (w world) home(id cellgate.Cell) *home {
	if w[id] == nil {
		w[id] = &home{id: id, state: kv.Memory{}}
		w[id].failOver()
	}
	return w[id]
}

func (h *home) failOver() {
	h.last.Epoch++
	h.Machine = must(notes.Open(h.id, h.state))
}

func (h *home) stamp() cellgate.Stamp {
	h.last.Position++
	return cellgate.Stamp{Mark: h.last, UnixMicro: 1}
}

func posting(id, key string, n note) []byte {
	c := command{call: call{op: "post", id: id, input: marshal(n), sent: marshal(n)}, key: key, verb: execute}
	c.fingerprint.digest = c.digestAsSent()
	return encode(nil, c.code)
}

func describe(result []byte) string {
	r := must(render(nil, cellgate.Reply{Result: result}))
	if r.Problem != nil {
		r.Body = []byte(r.Problem.Code)
	}
	return fmt.Sprintf("%s replayed=%t final=%t", r.Body, r.Replayed, notes.Final(result))
}

func (w world) execute(id string, body []byte) string {
	h := w.home(cellgate.CellOf(id))
	return describe(must(h.Execute(h.state, h.stamp(), body)))
}

func (w world) read(op, id string) string {
	h, c := w.home(cellgate.CellOf(id)), command{call: call{op: op, id: id}, verb: execute}
	text, _, _ := strings.Cut(describe(must(h.Query(h.state, encode(nil, c.code)))), " ")
	return text
}

// batches returns a delivery for each batch that is due. That returns the acknowledgement's delivery.
func (w world) batches() (due []func() func()) {
	for _, id := range slices.Sorted(maps.Keys(w)) {
		from := w[id]
		from.Destinations(from.last.Position, func(cell cellgate.Cell) {
			body, _, err := from.OutboxBatch(from.state, cell, from.last.Position, 100)
			check(err)
			due = append(due, func() func() {
				to := w.home(cell)
				ack := must(to.Receive(to.state, to.stamp(), id, body))
				return func() { check(from.Settle(from.state, from.stamp(), cell, ack)) }
			})
		})
	}
	return due
}

func (w world) deliver(rounds int) {
	for range rounds {
		for _, deliver := range w.batches() {
			deliver()()
		}
	}
}

func TestAKeyHasOneOutcomeAndOnlySuccessChangesAnything(t *testing.T) {
	w := world{}
	post := func(key, then string) []byte {
		return posting("ada", key, note{To: []string{"ada", "bob"}, Text: key, Then: then})
	}
	for i, step := range []struct {
		body []byte
		want string
	}{
		{notes.Inquiry(post("a", "")), "key_not_found replayed=false final=false"},
		{post("a", ""), `"a" replayed=false final=true`},
		{post("a", ""), `"a" replayed=true final=true`},
		{notes.Inquiry(post("a", "")), `"a" replayed=true final=true`},
		{post("a", "other"), "key_reused replayed=false final=true"},
		{notes.Inquiry(post("a", "other")), "key_not_found replayed=false final=false"},
		{post("b", "decline"), "invalid_request replayed=false final=true"},
		{post("b", "decline"), "invalid_request replayed=true final=true"},
		{post("c", "fail"), "internal_error replayed=false final=false"},
		{post("c", "panic"), "internal_error replayed=false final=false"},
		{post("c", "grow"), "internal_error replayed=false final=false"},
		{post("c", ""), `"c" replayed=false final=true`},
		{posting("ada", "d", note{To: []string{"a\x00b"}}), "internal_error replayed=false final=false"},
		{posting("bob", "of another cell", note{}), "invalid_request replayed=false final=false"},
		{nil, "invalid_request replayed=false final=false"},
		{[]byte("\x01\xff\xff"), "invalid_request replayed=false final=false"},
	} {
		if got := w.execute("ada", step.body); got != step.want {
			t.Errorf("step %d got %s, want %s", i, got, step.want)
		}
	}
	w.deliver(1)
	if got := w.read("list", "ada") + w.read("list", "bob") + w.read("scribble", "ada"); got != `["a","c"]["a","c"]internal_error` {
		t.Error(got)
	}
}

// Batches and acknowledgements come late, twice and never, while homes fail over and the receiver breaks.
func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	defer func() { refuseNotes = false }()
	for seed := range uint64(20) {
		w, random := world{}, rand.New(rand.NewPCG(seed, 0))
		var sent []string
		var batches []func() func()
		var acks []func()
		for i := range 400 {
			refuseNotes = random.IntN(10) == 0
			switch dice := random.IntN(10); {
			case dice < 4:
				sent = append(sent, fmt.Sprint(i))
				w.execute("ada", posting("ada", fmt.Sprint(i), note{To: []string{"bob"}, Text: fmt.Sprint(i), Next: "cy"}))
			case dice < 5:
				batches = append(batches, w.batches()...)
			case dice < 7 && len(batches) > 0:
				acks = append(acks, batches[random.IntN(len(batches))]())
			case dice < 9 && len(acks) > 0:
				acks[random.IntN(len(acks))]()
			default:
				w.home(cellgate.CellOf([]string{"ada", "bob", "cy"}[random.IntN(3)])).failOver()
			}
		}
		refuseNotes = false
		w.deliver(10)
		for _, id := range []string{"bob", "cy"} {
			if got, want := w.read("list", id), string(marshal(sent)); got != want {
				t.Fatalf("seed %d: %s has %s, want %s", seed, id, got, want)
			}
		}
		for _, h := range w {
			for key := range h.state {
				if h.Pending() > 0 || strings.Contains("lmn", key[:1]) {
					t.Fatalf("seed %d: cell %d still has %q", seed, h.id, key)
				}
			}
		}
	}
}

func TestOnlyAppliedMessagesLeaveAndAFullQueueRefuses(t *testing.T) {
	long.Test(t)
	w, bob := world{}, cellgate.CellOf("bob")
	post := func(key int, to string) string {
		return w.execute("ada", posting("ada", fmt.Sprint(key), note{To: []string{to}}))
	}
	for i := range outbox.MaxQueueMessages {
		post(i, "bob")
	}
	if full, other := post(-1, "bob"), post(-1, "cy"); full != "overloaded replayed=false final=false" || other != `"" replayed=false final=true` {
		t.Errorf("to the stuck cell: %s; to another: %s", full, other)
	}
	h := w.home(cellgate.CellOf("ada"))
	for _, c := range []struct{ applied, maxRead, want int }{{0, 100, 0}, {3, 100, 3}, {1000, 100, 100}, {2000, 2000, outbox.MaxBatchMessages}} {
		if _, read, err := h.OutboxBatch(h.state, bob, cellgate.Position(c.applied), c.maxRead); read != c.want || err != nil {
			t.Errorf("%+v: read %d, %v", c, read, err)
		}
	}
}
