package appkit

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

func unmatchedWith(body string) string { return `409 key_unmatched {"status":200,"body":` + body + `}` }

// shrunkOrder has lost fields whose names are in ee73f9b's digest, and nowhere else.
type shrunkOrder struct {
	Amount int64 `json:"amount"`
}

func changedShops() []cellgate.App {
	return []cellgate.App{shop[grownOrder](shopPath), shop[reorderedOrder](shopPath), shop[shrunkOrder](shopPath), shop[otherOrder](shopPath)}
}

// Each kept cluster of keys ran placeOrders on shop[order].
func TestAKeyWithAFingerprintReplaysUnderAnyStruct(t *testing.T) {
	c := keptCluster(t, "keys-37f6551", shop[grownOrder](shopPath))
	c.expectOthersRefused("422 key_reused")
	for _, app := range changedShops() {
		c.upgrade(app)
		for key, body := range orders {
			c.expect("again "+key, "buy", "ada", key, body)
		}
	}
}

func TestAKeyWithoutAFingerprintMatchesExactlyOrShowsItsResult(t *testing.T) {
	c := keptCluster(t, "keys-ee73f9b", shop[order](shopPath))
	for key, body := range orders {
		c.expect("again "+key, "buy", "ada", key, body)
	}
	for _, app := range changedShops() {
		c.upgrade(app)
		c.expect(unmatchedWith("1"), "buy", "ada", "1", orders["1"])
		c.expect(unmatchedWith("2"), "buy", "ada", "2", orders["2"])
		c.expect("again 3", "buy", "ada", "3", orders["3"])
		c.expectOthersRefused("409 key_unmatched")
	}
	if left := c.carry(1); left == 0 {
		t.Error("a receiver took a number for a string")
	}
	c.expect("4", "buy", "ada", "4", `{}`) // None of those has run.
}

// dropFingerprint leaves a key as ee73f9b does.
func (c *cluster) dropFingerprint(key string) {
	c.states[cellgate.CellOf("ada")].Delete(keyOf(tableFingerprint, "ada", key))
}

func TestAnUnmatchedKeyIsFinalAndShowsADeclineToo(t *testing.T) {
	c := newCluster(t, notes)
	c.expect("400", "post", "ada", "1", `{"Then":"decline"}`)
	c.dropFingerprint("1")
	c.expect(`409 key_unmatched {"status":400,"code":"invalid_request","detail":"declined"}`, "post", "ada", "1", `{}`)
	if !notes.Final(result(unmatched, answer{})) {
		t.Error("it is not final")
	}
}

func TestAKeyWithoutAFingerprintIsNotAnotherRequestsAndCostsNoMoreToMiss(t *testing.T) {
	c := newCluster(t, shop[struct {
		Pay   map[time.Time]int
		Items []struct{ A, B, C int }
	}](shopPath))
	first := `{"Items":[{}` + strings.Repeat(",{}", 40) + `],"Pay":{"2027-02-01T00:00:00.000Z":5`
	c.expect("1", "buy", "ada", "1", first+`}}`)
	c.dropFingerprint("1")
	hit := testing.AllocsPerRun(1, func() { c.expect("again 1", "buy", "ada", "1", first+`}}`) })
	miss := testing.AllocsPerRun(1, func() { c.expect(unmatchedWith("1"), "buy", "ada", "1", first+`,"2027-02-02T00:00:00.000Z":0}}`) })
	if miss > 2*hit {
		t.Errorf("a repeat makes %v allocations, and a miss %v", hit, miss)
	}
}

// busyStatus, unless it is zero, is the status with which the till declines.
var busyStatus int

var till = New("till", Write("buy", shopPath, func(tx *Tx, _ struct{}) (runs int, _ error) {
	if busyStatus != 0 {
		return 0, &cellgate.Problem{Status: busyStatus, Code: "busy"}
	}
	tx.Get("runs", &runs)
	tx.Put("runs", runs+1)
	return runs + 1, nil
}))

func TestNoAnswerThatAsksForARetryIsKept(t *testing.T) {
	c := newCluster(t, till)
	for i, status := range []int{408, 425, 429, 500, 502, 503, 504} {
		key := fmt.Sprint(status)
		busyStatus = status
		c.expect(key+" busy", "buy", "ada", key, "{}")
		busyStatus = 0
		c.expect(fmt.Sprint(i+1), "buy", "ada", key, "{}")
		c.expect(fmt.Sprint("again ", i+1), "buy", "ada", key, "{}")
	}
}

// In the kept cluster, the till declined each of three keys with the status that names it.
func TestARetryThatAReleaseKeptRefusingIsRunOnce(t *testing.T) {
	c := keptCluster(t, "busy-37f6551", till)
	c.expect("again 422 busy", "buy", "ada", "422", "{}")
	for i, key := range []string{"429", "503"} {
		c.expect(fmt.Sprint(i+1), "buy", "ada", key, "{}")
		c.expect(fmt.Sprint("again ", i+1), "buy", "ada", key, "{}")
	}
}

// coldKeys is a state whose keys and fingerprints are all cold.
type coldKeys struct {
	kv.Memory
	missed int
}

func (s *coldKeys) Get(key []byte) ([]byte, error) {
	if key[0] == tableKey || key[0] == tableFingerprint {
		s.missed++
		return nil, errors.New("the row is cold")
	}
	return s.Memory.Get(key)
}

func TestAColdKeyIsFetchedWithItsFingerprintAndRunsNoFunction(t *testing.T) {
	op := Op{endpoint: &cellgate.Endpoint{Kind: cellgate.KeyedWrite}, run: func(*Tx) (any, error) {
		t.Error("the function has run")
		return "done", nil
	}}
	state, c := &coldKeys{Memory: kv.Memory{}}, command{call: call{op: "write", id: "ann"}, key: "k", verb: execute}
	m := must(open(cellgate.CellOf(c.id), map[string]Op{c.op: op}, state))
	if _, err := m.Execute(state, cellgate.Stamp{Mark: cellgate.Mark{Epoch: 1, Position: 1}}, encode(nil, c.code)); err == nil || state.missed != 2 {
		t.Errorf("it missed %d rows, and gave %v", state.missed, err)
	}
}
