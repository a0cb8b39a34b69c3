package appkit

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/kv"
)

// request is what a gateway gives Parse. Its one path parameter is the id, and any other is "x".
type request struct {
	cellgate.Request
	id, tenant, key, body, failure string
}

func (r *request) Path(name string) string {
	if name == "id" {
		return r.id
	}
	return "x"
}

func (r *request) Header(string) ([]byte, bool)    { return []byte(r.key), true }
func (r *request) Caller() cellgate.Caller         { return cellgate.Caller{Tenant: r.tenant} }
func (r *request) Fail(format string, args ...any) { r.failure += fmt.Sprintf(format, args...) }

func (r *request) JSON(v any) {
	if err := jsonbody.Decode([]byte(r.body), v); err != nil {
		r.Fail("%v", err)
	}
}

// cluster runs gateways and stores that may be of different versions, and fails on an entry that a store would refuse.
type cluster struct {
	*testing.T
	gateway, store cellgate.App
	// States and Last are all that a cluster keeps.
	States  map[cellgate.Cell]kv.Changes
	Last    cellgate.Mark
	age     time.Duration
	tenant  string
	version cellgate.Version
	states  map[cellgate.Cell]kv.Memory
	homes   map[cellgate.Cell]cellgate.Machine
}

func newCluster(t *testing.T, app cellgate.App) *cluster {
	c := &cluster{T: t, version: cellgate.V2, states: map[cellgate.Cell]kv.Memory{}}
	c.upgrade(app)
	return c
}

// keptCluster starts on what a release stored. Each test says what that was.
func keptCluster(t *testing.T, name string, app cellgate.App) *cluster {
	c, file := newCluster(t, app), must(os.Open("testdata/"+name+".json.gz"))
	defer file.Close()
	check(json.NewDecoder(must(gzip.NewReader(file))).Decode(c))
	for id, changes := range c.States {
		c.states[id] = kv.Memory{}
		check(c.states[id].Apply(changes))
	}
	c.upgrade(app)
	return c
}

func (c *cluster) upgrade(app cellgate.App) {
	c.gateway, c.store, c.homes = app, app, map[cellgate.Cell]cellgate.Machine{}
	c.Last.Epoch++
}

func (c *cluster) home(id cellgate.Cell) cellgate.Machine {
	if c.states[id] == nil {
		c.states[id] = kv.Memory{}
	}
	if c.homes[id] == nil {
		c.homes[id] = must(c.store.Open(id, c.states[id]))
	}
	return c.homes[id]
}

// sizedTx adds up an entry as a store does.
type sizedTx struct {
	kv.Memory
	known map[string]bool
	bytes int
}

func (t *sizedTx) Get(key []byte) ([]byte, error) {
	value, err := t.Memory.Get(key)
	if !t.known[string(key)] {
		t.known[string(key)], t.bytes = true, t.bytes+len(kv.Changes{}.Add(key, value))
	}
	return value, err
}

func (t *sizedTx) Put(key, value []byte) {
	if schema.IsAppendOnly(key[0]) && t.Memory[string(key)] != nil {
		panic("an append-only row is overwritten")
	}
	t.known[string(key)], t.bytes = true, t.bytes+len(kv.Changes{}.Add(key, value))
	t.Memory.Put(key, value)
}

func (c *cluster) entry(id cellgate.Cell, run func(cellgate.Machine, kv.Tx, cellgate.Stamp) ([]byte, error)) []byte {
	home := c.home(id)
	tx := &sizedTx{Memory: c.states[id], known: map[string]bool{}}
	c.Last.Position++
	answer := must(run(home, tx, cellgate.Stamp{Mark: c.Last, UnixMicro: 1, Age: c.age, Version: c.version}))
	if size := tx.bytes + len(answer); size > cellgate.MaxEntryBytes {
		c.Fatalf("an entry has %d bytes", size)
	}
	return answer
}

// call gives the body of the answer or its status, and marks a replay.
func (c *cluster) call(op, id, key, body string) string {
	e := c.gateway.Endpoints[slices.IndexFunc(c.gateway.Endpoints, func(e cellgate.Endpoint) bool { return e.Name == op })]
	r := &request{id: id, tenant: c.tenant, key: key, body: body}
	cmd := e.Parse(r)
	if r.failure != "" {
		return "400 " + r.failure
	}
	if len(cmd.Body) > cellgate.MaxCommandBytes {
		return "413"
	}
	var result []byte
	if e.Kind == cellgate.Read {
		result = must(c.home(cmd.Cell).(cellgate.TimedMachine).QueryAt(c.states[cmd.Cell], c.age, cmd.Body))
	} else {
		result = c.execute(cmd)
	}
	answer := must(e.Render(nil, cellgate.Reply{Command: cmd.Body, Result: result}))
	text := string(answer.Body)
	if p := answer.Problem; p != nil {
		text = fmt.Sprint(p.Status, " ", p.Code, " ", p.Detail)
	}
	if answer.Result != nil {
		text = fmt.Sprint(answer.Problem.Status, " ", answer.Problem.Code, " ", string(answer.Result))
	}
	if answer.Replayed {
		return "again " + text
	}
	return text
}

// execute runs a write, after the timers for which it asks.
func (c *cluster) execute(cmd cellgate.Command) []byte {
	for {
		var late cellgate.Unfired
		result := c.entry(cmd.Cell, func(m cellgate.Machine, tx kv.Tx, at cellgate.Stamp) ([]byte, error) {
			result, err := m.Execute(tx, at, cmd.Body)
			if errors.As(err, &late) {
				return nil, nil
			}
			return result, err
		})
		if late == nil {
			return result
		}
		for _, t := range late {
			c.fire(cmd.Cell, t.Due, t.Name)
		}
	}
}

func (c *cluster) fire(id cellgate.Cell, due time.Duration, name []byte) {
	c.entry(id, func(m cellgate.Machine, tx kv.Tx, at cellgate.Stamp) ([]byte, error) {
		check(cellgate.CancelTimer(tx, at, due, name))
		return nil, m.(cellgate.TimedMachine).Fire(tx, at, due, slices.Clone(name))
	})
}

func (c *cluster) expect(want, op, id, key, body string) {
	c.Helper()
	if got := c.call(op, id, key, body); got != want && !strings.HasPrefix(got, want+" ") {
		c.Errorf("%s of %s with key %q and body %.80s got %.200s, want %s", op, id, key, body, got, want)
	}
}

// carry sends each cell's batches twice, with a failover in between, and returns how many messages are left.
func (c *cluster) carry(rounds int) (left int) {
	for range rounds {
		left = 0
		for i := range cellgate.Cells {
			if from := cellgate.Cell(i); c.states[from] != nil {
				c.home(from).Destinations(c.Last.Position, func(to cellgate.Cell) { c.carryBatch(from, to) })
				left += c.home(from).Pending()
			}
		}
	}
	return left
}

func (c *cluster) carryBatch(from, to cellgate.Cell) {
	batch, _, err := c.home(from).OutboxBatch(c.states[from], to, c.Last.Position, 1000)
	check(err)
	receive := func(m cellgate.Machine, tx kv.Tx, at cellgate.Stamp) ([]byte, error) {
		return m.Receive(tx, at, from, batch)
	}
	c.entry(to, receive)
	delete(c.homes, to)
	ack := c.entry(to, receive)
	c.entry(from, func(m cellgate.Machine, tx kv.Tx, at cellgate.Stamp) ([]byte, error) {
		return nil, m.Settle(tx, at, to, ack)
	})
}
