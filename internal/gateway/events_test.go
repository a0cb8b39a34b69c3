package gateway

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// rigUnixMicro is the fakeCluster's time, which is far from the gateway's.
const rigUnixMicro = 1_800_000_000_500_000

// fakeEvents is the fakeCluster's part in events.
type fakeEvents struct {
	branch uint32
	// stale has the states that standbys give in place of the present ones.
	stale                map[cell.ID]kv.Memory
	atHomes, atFollowers int
	// longest is the most events that a page has had.
	longest int
	// placed has the cells that have been asked about now.
	placed cell.Set
	// undated leaves the cluster's time out of pages, as before version 3.
	undated bool
}

func (f *fakeEvents) term() event.Term {
	return event.Term{Branch: f.branch, MayBegin: true, WasEmpty: true}
}

func (f *fakeEvents) read(state kv.Memory, req *msg.Request) []byte {
	if !req.AtStandby {
		f.atHomes++
	} else if f.atFollowers++; f.stale[req.Cell] != nil {
		state = f.stale[req.Cell]
	}
	query := must(event.DecodeQuery(req.Body))
	page := must(event.Read(state, wallet.Schema, f.term(), query))
	if query.After.Stage == event.Now {
		if f.placed.Put(req.Cell, true); !f.undated {
			page.UnixMicro = rigUnixMicro
		}
	}
	if page.Verdict == event.Ahead && !req.AtStandby {
		page.Verdict = event.Withdrawn
	}
	f.longest = max(f.longest, len(page.Events))
	return page.Encode()
}

// indexedTx adds a write's events to the index, as a home does.
type indexedTx struct {
	kv.Memory
	batch event.Batch
}

func (t *indexedTx) Set(key, value []byte) { t.Memory.Put(key, value) }
func (t *indexedTx) Add(key, value []byte) { t.Memory.Put(key, value) }

func (t *indexedTx) Put(key, value []byte) {
	t.Memory.Put(key, value)
	must(0, t.batch.Note(key, value))
}

func (t *indexedTx) end(term event.Term, at cellgate.Stamp) {
	if t.batch.Bytes() > 0 {
		must(0, t.batch.Write(t, term, at.UnixMicro))
	}
}

type eventsAnswer struct {
	Events []struct {
		Account string
		Version int
	}
	Cursor        string
	Behind, Cells []int
}

func (r *rig) readEvents(t *testing.T, status int, query string, headers ...string) (a eventsAnswer, names []string) {
	t.Helper()
	got := r.do(t, "GET /v1/events?"+query, "", headers...)
	got.is(status)
	must(0, json.Unmarshal([]byte(got.body), &a))
	for _, e := range a.Events {
		names = append(names, fmt.Sprint(e.Account, e.Version))
	}
	return a, names
}

// drain follows a cursor with no wait until a page is empty, and returns the events sorted by account alone.
func (r *rig) drain(t *testing.T, cursor, query string, headers ...string) (last eventsAnswer, all []string) {
	t.Helper()
	for {
		a, names := r.readEvents(t, 200, "after="+cursor+query, headers...)
		if len(names) == 0 {
			slices.SortStableFunc(all, func(a, b string) int { return int(a[0]) - int(b[0]) })
			return a, all
		}
		cursor, all = a.Cursor, append(all, names...)
	}
}

func (r *rig) fund(t *testing.T, ids ...string) {
	t.Helper()
	for _, id := range ids {
		r.do(t, "PUT /v1/accounts/"+id, "")
		r.do(t, "POST /v1/accounts/"+id+"/deposits", five, fmt.Sprint("Idempotency-Key: k", r.attempts())).is(200)
	}
}

func (r *rig) locked(f func(*fakeCluster)) {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	f(r.cluster)
}

func sameEvents(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got the events %q, want %q", got, want)
	}
}

func TestEventsFollowACursor(t *testing.T) {
	r := newRig(t, Options{})
	r.fund(t, "ada", "bob", "ada")
	now, names := r.readEvents(t, 200, "after=now")
	sameEvents(t, names)
	r.fund(t, "ada", "cy", "bob")
	for _, limit := range []string{"&limit=1", "&limit=2", ""} {
		_, names = r.drain(t, "start", limit)
		sameEvents(t, names, "ada1", "ada2", "ada3", "bob1", "bob2", "cy1")
	}
	// A subset moves only its own cells.
	part, names := r.drain(t, now.Cursor, fmt.Sprint("&cells=", cell.Of("ada")))
	sameEvents(t, names, "ada3")
	end, names := r.drain(t, part.Cursor, "")
	sameEvents(t, names, "bob2", "cy1")

	var homes, followers int
	r.locked(func(f *fakeCluster) { homes, followers = f.events.atHomes, f.events.atFollowers })
	waited := make(chan []string)
	go func() {
		defer close(waited)
		_, names := r.readEvents(t, 200, "wait=60&after="+end.Cursor)
		waited <- names
	}()
	eventually(t, "it asks again", func() (asked bool) {
		r.locked(func(f *fakeCluster) { asked = f.events.atFollowers > followers+cell.Count })
		return asked
	})
	r.fund(t, "cy")
	sameEvents(t, <-waited, "cy2")
	r.locked(func(f *fakeCluster) { homes = f.events.atHomes - homes })
	if homes >= cell.Count {
		t.Errorf("a reader that waits has asked homes %d times", homes)
	}
}

// A cell gives one page in a round trip, so its readers could otherwise never keep up with a hot account.
func TestABusyCellGivesLongerPages(t *testing.T) {
	const deposits = 3 * event.UsualPageEvents
	r := newRig(t, Options{})
	r.fund(t, "ada")
	r.locked(func(f *fakeCluster) {
		for i := range deposits - 1 {
			c := wallet.Command{Op: wallet.OpDeposit, Account: "ada", Key: fmt.Sprint("more", i), Amount: 1}
			f.run(&msg.Request{Cell: cell.Of("ada"), Epoch: f.route.Epoch, Write: true, Body: c.Encode(nil)})
		}
	})
	var names []string
	for cursor := "start"; len(names) < deposits && !t.Failed(); {
		a, more := r.readEvents(t, 200, "wait=60&limit=10000&after="+cursor)
		cursor, names = a.Cursor, append(names, more...)
	}
	if len(names) != deposits || names[deposits-1] != fmt.Sprint("ada", deposits) {
		t.Fatalf("got %d events of %d", len(names), deposits)
	}
	r.locked(func(f *fakeCluster) {
		if f.events.longest <= event.UsualPageEvents {
			t.Errorf("the longest page had %d events", f.events.longest)
		}
	})
}

func TestAnEmptyPageWithNoWaitIsTheEnd(t *testing.T) {
	r := newRig(t, Options{})
	r.fund(t, "ada")
	r.locked(func(f *fakeCluster) {
		f.events.stale = map[cell.ID]kv.Memory{cell.Of("ada"): maps.Clone(f.states[cell.Of("ada")])}
	})
	r.fund(t, "ada")
	end, names := r.drain(t, "start", "")
	sameEvents(t, names, "ada1", "ada2")
	// The cursor is now ahead of the standby, and not withdrawn.
	r.fund(t, "ada")
	_, names = r.readEvents(t, 200, "wait=60&after="+end.Cursor)
	sameEvents(t, names, "ada3")
}

func TestACellThatIsBehindDelaysNoOtherAndLosesNothing(t *testing.T) {
	r := newRig(t, Options{})
	r.fund(t, "ada", "bob")
	r.spoil(func(m *msg.Reply) bool { return m.Cell != cell.Of("ada") })
	rest, names := r.drain(t, "start", "")
	sameEvents(t, names, "bob1")
	now, _ := r.readEvents(t, 200, "after=now")
	for _, a := range []eventsAnswer{rest, now} {
		if !slices.Contains(a.Behind, int(cell.Of("ada"))) {
			t.Fatalf("the cells behind are %v", a.Behind)
		}
	}
	r.spoil(nil)
	r.fund(t, "ada")
	for _, a := range []eventsAnswer{rest, now} {
		_, names = r.readEvents(t, 200, "wait=60&after="+a.Cursor)
		sameEvents(t, names, "ada1", "ada2") // Now stood for a little earlier.
	}
}

func TestAWithdrawnCursorLosesNoOtherCellsEvents(t *testing.T) {
	for _, wait := range []string{"0", "60"} {
		r, id := newRig(t, Options{}), cell.Of("ada")
		r.fund(t, "ada")
		var kept kv.Memory
		r.locked(func(f *fakeCluster) { kept = maps.Clone(f.states[id]) })
		r.fund(t, "ada", "ada")
		end, _ := r.drain(t, "start", "")
		r.locked(func(f *fakeCluster) {
			f.states[id], f.machines[id], f.events.branch = kept, must(wallet.Open(id, kept)), 1
		})
		r.move(9, cell.Serving, false)
		r.fund(t, "ada")
		gone, _ := r.readEvents(t, 410, "wait="+wait+"&after="+end.Cursor)
		if !slices.Equal(gone.Cells, []int{int(id)}) {
			t.Fatalf("the cells withdrawn are %v", gone.Cells)
		}
		r.fund(t, "ada", "ada", "bob")
		again, _ := r.readEvents(t, 410, "after="+end.Cursor)
		for _, a := range []eventsAnswer{gone, again} {
			_, names := r.drain(t, a.Cursor, "")
			sameEvents(t, names, "ada2", "ada3", "ada4", "bob1")
		}
	}
}

// The gateway still has a page from before the loss, which takes the request past events that the cell has kept.
func TestAWithdrawalWithinARequestSkipsNoEvent(t *testing.T) {
	r, id := newRig(t, Options{}), cell.Of("ada")
	only := fmt.Sprint("&cells=", id)
	r.fund(t, "ada")
	first, _ := r.drain(t, "start", only)
	r.fund(t, "ada")
	var kept kv.Memory
	r.locked(func(f *fakeCluster) { kept = maps.Clone(f.states[id]) })
	r.fund(t, "ada")
	r.drain(t, first.Cursor, only)
	r.locked(func(f *fakeCluster) {
		f.states[id], f.machines[id], f.events.branch = kept, must(wallet.Open(id, kept)), 1
	})
	r.fund(t, "ada")
	given := map[int]bool{}
	for cursor, withdrawn, ended := first.Cursor, false, false; !ended; {
		var a eventsAnswer
		got := r.do(t, "GET /v1/events?after="+cursor+only, "")
		must(0, json.Unmarshal([]byte(got.body), &a))
		for _, e := range a.Events {
			given[e.Version] = true
		}
		ended = withdrawn && len(a.Events)+len(a.Behind)+len(a.Cells) == 0
		cursor, withdrawn = a.Cursor, withdrawn || a.Cells != nil || len(a.Events) == 0
	}
	if !given[2] {
		t.Fatal("version 2 never came")
	}
}

// A reader that dies over its first events would otherwise have no cursor, and begin again at a later now.
func TestNowWithNoWaitGivesOnlyACursor(t *testing.T) {
	r, id := newRig(t, Options{}), cell.Of("ada")
	r.fund(t, "ada")
	other, _ := r.drain(t, "start", fmt.Sprint("&cells=", id))
	r.spoil(func(m *msg.Reply) bool { return m.Cell != cell.Of("bob") }) // This keeps the request open.
	given := make(chan []string)
	go func() {
		defer close(given)
		_, names := r.readEvents(t, 200, "after=now")
		given <- names
	}()
	eventually(t, "it has a place", func() (placed bool) {
		r.locked(func(f *fakeCluster) { placed = f.events.placed.Has(id) })
		return placed
	})
	r.fund(t, "ada")
	r.drain(t, other.Cursor, fmt.Sprint("&cells=", id))
	sameEvents(t, <-given)
}

func TestPagesShrinkWhileOthersTakeTheMemory(t *testing.T) {
	const deposits = 200
	r, query := newRig(t, Options{}), fmt.Sprint("after=start&cells=", cell.Of("ada"))
	r.fund(t, slices.Repeat([]string{"ada"}, deposits)...)
	if _, names := r.readEvents(t, 200, query); len(names) != deposits {
		t.Fatalf("a reader by itself gets %d events", len(names))
	}
	eventually(t, "its share is free", func() bool { return r.events.gathered.Load() == 0 })
	r.events.gathered.Add(16 * maxEventBytes)
	if _, names := r.readEvents(t, 200, query); len(names) == 0 || len(names) == deposits {
		t.Fatalf("among others it gets %d events", len(names))
	}
}

func TestBadRequestsForEvents(t *testing.T) {
	r := newRig(t, Options{})
	part, _ := r.readEvents(t, 200, "after=now&cells=0-3")
	for query, words := range map[string]string{
		"":                                  "now, start, or a cursor",
		"after=yesterday":                   "now, start, or a cursor",
		"after=" + part.Cursor[:20]:         "whole and unchanged",
		"after=" + part.Cursor:              "no place in cell 4",
		"after=now&cells=":                  "0 to 255",
		"after=now&cells=9-3":               "rising ranges",
		"after=now&cells=256":               "0 to 255",
		"after=now&limit=0":                 "1 to 10000",
		"after=now&limit=10001":             "1 to 10000",
		"after=now&wait=30s":                "wait must be an integer",
		"after=now&wait=61":                 "at most 60",
		"after=now&wait=999999999999999999": "at most 60",
		"after=now&after=start":             "after",
	} {
		r.do(t, "GET /v1/events?"+query, "").is(400, "invalid_request", words)
	}
	r.finalized.Store(uint32(cellgate.V1))
	r.do(t, "GET /v1/events?after=now", "").is(409, "not_finalized")
}

func TestAStoppingGatewayEndsAWaitForEvents(t *testing.T) {
	r := newRig(t, Options{})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.do(t, "GET /v1/events?after=now&wait=60", "").is(503, "not_ready")
	}()
	eventually(t, "it waits", func() bool { return r.events.readers.Load() == 1 })
	r.stop()
	<-ended
}

func TestATokenGetsOnlyItsAccountsEvents(t *testing.T) {
	r := newRig(t, Options{})
	r.fund(t, "ada", "bob", "bob", "ada")
	_, names := r.drain(t, "start", "&limit=1", r.grant(config.NamedToken{Name: "partner", Accounts: []string{"a"}, Scopes: []string{"events"}}))
	sameEvents(t, names, "ada1", "ada2")
	r.do(t, "GET /v1/events?after=start", "", r.grant(config.NamedToken{Name: "reader", Scopes: []string{"read"}})).is(403, "the scope events")
}

func TestAWaitForEventsEndsWithItsToken(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*config.NamedToken)
		status int
		want   []string
	}{
		"withdrawn":    {func(t *config.NamedToken) { t.Hashes = nil }, 401, nil},
		"expired":      {func(t *config.NamedToken) { t.Expires = time.Unix(1, 0) }, 401, nil},
		"out of scope": {func(t *config.NamedToken) { t.Scopes = []string{"read"} }, 403, nil},
		"narrowed":     {func(t *config.NamedToken) { t.Accounts = []string{"b"} }, 200, []string{"bob1"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			token := r.grant(config.NamedToken{Name: "partner", Scopes: []string{"events"}})
			given := make(chan []string)
			go func() {
				defer close(given)
				_, names := r.readEvents(t, c.status, "after=start&wait=60", token)
				given <- names
			}()
			eventually(t, "it waits", func() bool { return r.events.readers.Load() == 1 })
			cfg := r.config().Clone()
			cfg.NamedTokens = slices.Clone(cfg.NamedTokens)
			c.change(&cfg.NamedTokens[len(cfg.NamedTokens)-1])
			r.live.Store(cfg)
			r.fund(t, "ada", "bob")
			sameEvents(t, <-given, c.want...)
		})
	}
}

func TestACellThatIsBehindAtNowBeginsByTheClustersTime(t *testing.T) {
	r, id := newRig(t, Options{}), cell.Of("ada")
	query := fmt.Sprintf("after=now&cells=%d,%d", id, cell.Of("bob"))
	r.spoil(func(m *msg.Reply) bool { return m.Cell != id })
	now, _ := r.readEvents(t, 200, query)
	at := must(event.ParseCursor(now.Cursor)).Cells[id]
	if early := time.UnixMicro(rigUnixMicro).Sub(time.Unix(int64(at.Row), 0)); at.Stage != event.Since || early < 0 || early > time.Minute {
		t.Errorf("it begins at %+v", at)
	}
	r.locked(func(f *fakeCluster) { f.events.undated = true })
	r.do(t, "GET /v1/events?"+query, "").is(503, "cell_unavailable", "none has given the time")
}
