package appkit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// job reads and writes some records of Bytes each, counts itself, and then has Copies of Next run for each id in To.
type job struct {
	Reads, Writes, Rewrites, Bytes int
	Padding                        string
	To                             []string
	Copies, PadNext                int
	Next                           *job
}

func work(tx *Tx, j job) (runs int, _ error) {
	tx.Get("runs", &runs)
	tx.Put("runs", runs+1)
	for i := range j.Reads {
		tx.Get(fmt.Sprint(runs%4*j.Reads+i), new(string))
	}
	for i := range j.Writes {
		tx.Put(fmt.Sprint(runs*j.Writes+i), strings.Repeat("x", j.Bytes))
	}
	for range j.Rewrites {
		tx.Put("same", strings.Repeat("x", j.Bytes))
	}
	for _, to := range j.To {
		next := *j.Next
		next.Padding = strings.Repeat("x", j.PadNext)
		for range max(j.Copies, 1) {
			tx.Send("worked", to, next)
		}
	}
	return runs + 1, nil
}

var jobs = New("jobs",
	Write("work", "/{id}", work),
	Receive("worked", func(tx *Tx, j job) error { _, err := work(tx, j); return err }),
	Read("runs", "/{id}/runs", func(tx *Tx) (runs int, _ error) { tx.Get("runs", &runs); return runs, nil }),
)

func (c *cluster) work(id string, j job) string {
	return c.call("work", id, fmt.Sprint(c.Last.Position), string(marshal(j)))
}

func (c *cluster) expectRuns(rounds int, want map[string]int) {
	c.Helper()
	if left := c.carry(rounds); left != 0 {
		c.Errorf("%d groups are left", left)
	}
	for id, runs := range want {
		c.expect(fmt.Sprint(runs), "runs", id, "", "")
	}
}

// idsOf returns n ids, in the cells that fit.
func idsOf(n int, fits func(cellgate.Cell) bool) (ids []string) {
	for i := 0; len(ids) < n; i++ {
		if id := fmt.Sprint("u", i); fits(cellgate.CellOf(id)) {
			ids = append(ids, id)
		}
	}
	return ids
}

func inOtherCells(n int) []string {
	taken := map[cellgate.Cell]bool{cellgate.CellOf("ada"): true, cellgate.CellOf("bob"): true}
	return idsOf(n, func(id cellgate.Cell) bool { defer func() { taken[id] = true }(); return !taken[id] })
}

func TestOnlyARecordsLastValueCountsAndReadsAreBounded(t *testing.T) {
	c := newCluster(t, jobs)
	if got := c.work("ada", job{Rewrites: 100, Bytes: 100_000}); got != "1" {
		t.Errorf("rewriting one record got %s", got)
	}
	for range 63 {
		c.work("ada", job{Writes: 1, Bytes: 200_000})
	}
	if many, few := c.work("ada", job{Reads: 45}), c.work("ada", job{Reads: 20}); !strings.HasPrefix(many, "500") || few != "65" {
		t.Errorf("reading 9 MB got %s, and 4 MB %s", many, few)
	}
}

func TestReceiversThatReadMuchAreAllRun(t *testing.T) {
	c := newCluster(t, jobs)
	for range 64 {
		c.work("bob", job{Writes: 1, Bytes: 200_000})
	}
	for range 6 {
		c.work("ada", job{To: []string{"bob"}, Copies: 2, Next: &job{Reads: 15}})
	}
	c.expectRuns(8, map[string]int{"bob": 64 + 12})
}

func (c *cluster) askForReplies() {
	for range 200 {
		c.work("ada", job{To: []string{"bob"}, Next: &job{To: []string{"ada"}, Next: &job{Writes: 1, Bytes: 50_000}}})
	}
}

func TestHowMessagesAreGroupedDoesNotDecideWhetherTheyArrive(t *testing.T) {
	c := newCluster(t, jobs)
	c.askForReplies()
	c.expectRuns(10, map[string]int{"ada": 400, "bob": 200})

	neighbour := idsOf(1, func(id cellgate.Cell) bool { return id == cellgate.CellOf("bob") })[0]
	fanOut := job{To: []string{neighbour, "cy"}, Copies: 50, Next: &job{Writes: 1, Bytes: 200_000}}
	c.work("ada", job{To: []string{"bob"}, Next: &fanOut})
	c.expectRuns(10, map[string]int{neighbour: 50, "cy": 50})
}

func (c *cluster) sendDocuments() (to []string) {
	to = inOtherCells(40)
	for _, id := range to {
		c.work("ada", job{To: []string{id}, PadNext: 250_000, Next: &job{}})
	}
	return to
}

func TestASmallWriteDoesNotCopyTheMessagesThatWait(t *testing.T) {
	c := newCluster(t, jobs)
	to := c.sendDocuments()
	if got := c.work("ada", job{To: to, Next: &job{}}); got != "41" {
		t.Errorf("the small write got %s", got)
	}
	if body, _, _ := c.home(cellgate.CellOf("ada")).OutboxBatch(c.states[cellgate.CellOf("ada")], cellgate.CellOf(to[0]), c.Last.Position, 0); body != nil {
		t.Error("a large batch left with no regard for the pace")
	}
	c.expectRuns(2, map[string]int{to[0]: 2, to[39]: 2})
}

// The kept cluster ran askForReplies, carried messages until only the replies were left, and ran sendDocuments.
func TestGroupsThatTheSecondReleaseLeftAreDelivered(t *testing.T) {
	c, to := keptCluster(t, "groups-ee73f9b", jobs), inOtherCells(40)
	c.work("ada", job{To: to, Next: &job{}})
	c.work("ada", job{To: to[:3], Next: &job{}})
	c.expectRuns(10, map[string]int{"ada": 442, "bob": 200, to[0]: 3, to[39]: 2})
}

// In the kept cluster ada made 305 writes. They sent bob a group of 12, of which he has had 6; cy 303 groups, of which
// 2 have arrived and are not settled, and the last has a spacer; and ada herself a group of 10, of which 6 wait.
func TestGroupsThatTheThirdReleaseLeftAreDeliveredOnceAndFirst(t *testing.T) {
	c := keptCluster(t, "groups-37f6551", jobs)
	c.work("ada", job{To: []string{"ada", "bob", "cy"}, Next: &job{}})
	c.expect("310", "runs", "ada", "", "")
	c.carry(1)
	c.expect("256", "runs", "cy", "", "")
	c.upgrade(jobs)
	c.expectRuns(5, map[string]int{"ada": 305 + 10 + 2, "bob": 12 + 1, "cy": 303 + 1})
	for key := range c.states[cellgate.CellOf("ada")] {
		if key[0] == tableOldGroup || key[0] == tableOldQueue {
			t.Errorf("%q is left", key)
		}
	}
}

// readCounter adds up what is scanned.
type readCounter struct {
	kv.Memory
	bytes int
}

func (r *readCounter) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return r.Memory.Scan(from, to, func(key, value []byte) bool { r.bytes += len(value); return visit(key, value) })
}

func TestAFailoverReadsLittleHoweverLargeTheMessagesThatWait(t *testing.T) {
	c, id := newCluster(t, jobs), cellgate.CellOf("ada")
	to := c.sendDocuments()
	state := &readCounter{Memory: c.states[id]}
	if c.homes[id] = must(jobs.Open(id, state)); state.bytes > 2<<20 {
		t.Errorf("it read %d bytes", state.bytes)
	}
	c.expectRuns(2, map[string]int{to[0]: 1, to[39]: 1})
}

func TestAMessageWithinACellWaitsOnlyForWantOfRoom(t *testing.T) {
	c := newCluster(t, jobs)
	c.work("ada", job{To: []string{"ada"}, Copies: 3, Next: &job{To: []string{"ada"}, Next: &job{}}})
	c.expectRuns(0, map[string]int{"ada": 7})

	c.work("ada", job{To: []string{"ada"}, Copies: 10, Next: &job{Writes: 1, Bytes: 200_000}})
	c.work("ada", job{To: []string{"ada"}, Next: &job{}})
	c.expect("13", "runs", "ada", "", "") // The small one waits behind six that found no room.
	c.expectRuns(5, map[string]int{"ada": 20})
}

// Two batches that share an entry give their groups one mark. The first group here takes two entries to deliver.
func TestGroupsOfOneMarkAreEachDeliveredWhole(t *testing.T) {
	c, senders, bob := newCluster(t, jobs), inOtherCells(2), cellgate.CellOf("bob")
	var batches [][]byte
	for _, id := range senders {
		c.work(id, job{To: []string{"bob"}, Next: &job{To: []string{"ada"}, Copies: 8, Next: &job{Writes: 1, Bytes: 200_000}}})
		batches = append(batches, c.home(cellgate.CellOf(id)).(cellgate.StreamingOutbox).NextBatch(bob, 0, c.Last.Position))
	}
	c.entry(bob, func(m cellgate.Machine, tx kv.Tx, at cellgate.Stamp) ([]byte, error) {
		must(m.Receive(tx, at, cellgate.CellOf(senders[0]), batches[0]))
		return m.Receive(tx, at, cellgate.CellOf(senders[1]), batches[1])
	})
	c.expectRuns(5, map[string]int{"ada": 16})
}
