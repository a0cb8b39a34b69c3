package appkit

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// buyAsReleased makes the first purchase, under the key 1, and leaves that key as ee73f9b does: without a fingerprint.
func (c *cluster) buyAsReleased(body string) {
	c.expect("1", "buy", "ada", "1", body)
	c.states[cellgate.CellOf("ada")].Delete(keyOf(tableFingerprint, "ada", "1"))
}

type stock[Item any] struct {
	Items map[string]Item
	Note  string
}

func stockOf(items int) string {
	var members []string
	for i := range items {
		members = append(members, fmt.Sprintf(`"%d":{}`, i))
	}
	return `{"Items":{` + strings.Join(members, ",") + `}}`
}

func TestAReleasedKeyIsNotAnotherRequestsForAnEntryThatIsRespelt(t *testing.T) {
	type plan struct{ Pay map[time.Time]int }
	type grownPlan struct {
		Pay  map[time.Time]int
		Fee  int
		Note string `json:",omitempty"`
	}
	const first = `{"Pay":{"2027-02-01T00:00:00.000Z":5`
	c := newCluster(t, shop[plan](shopPath))
	c.buyAsReleased(first + `}}`)
	for _, app := range []cellgate.App{shop[plan](shopPath), shop[grownPlan](shopPath)} {
		c.upgrade(app)
		c.expect("again 1", "buy", "ada", "1", first+`}}`)
		c.expect("422 key_reused", "buy", "ada", "1", first+`,"2027-02-02T00:00:00.000Z":900}}`)
		c.expect("422 key_reused", "buy", "ada", "1", first+`,"2027-02-02T00:00:00.000Z":0}}`)
	}
	c.expect("again 1", "buy", "ada", "1", first+`},"Note":""}`)
}

func TestAReleasedKeyOutlastsAFieldThatTheValuesOfAMapHaveGained(t *testing.T) {
	c := newCluster(t, shop[stock[struct{ A int }]](shopPath))
	c.buyAsReleased(stockOf(100))
	c.upgrade(shop[stock[struct{ A, B int }]](shopPath))
	c.expect("again 1", "buy", "ada", "1", stockOf(100))
	c.expect("422 key_reused", "buy", "ada", "1", stockOf(101))
}

// speed is an enumeration that cannot read its own zero value back.
type speed string

func (s *speed) UnmarshalText(text []byte) error {
	if string(text) != "fast" {
		return errors.New("no such speed")
	}
	*s = speed(text)
	return nil
}

func TestAReleasedKeyOutlastsANewFieldThatRefusesItsZeroValue(t *testing.T) {
	c := newCluster(t, shop[struct{ A, B int }](shopPath))
	c.buyAsReleased(`{"B":5}`)
	c.upgrade(shop[struct {
		A, B  int
		Speed speed
	}](shopPath))
	c.expect("again 1", "buy", "ada", "1", `{"B":5}`)
	c.expect("422 key_reused", "buy", "ada", "1", `{"B":5,"Speed":"fast"}`)
}

// The search runs in the store's worker. It once took time by the square of the fields that the body lacks.
func TestTheSearchForAReleasedKeyEndsSoonHoweverManyFieldsAreAbsent(t *testing.T) {
	c := newCluster(t, shop[stock[struct{}]](shopPath))
	c.buyAsReleased(stockOf(6000))
	c.upgrade(shop[stock[struct{ A, B, C, D, E, F, G, H, I, J, K, L, M, N, O, P, Q, R, S, T int }]](shopPath))
	began := time.Now()
	c.expect("422 key_reused", "buy", "ada", "1", stockOf(6001))
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("it took %v", took)
	}
}

// releasedOrder returns a cluster with a key of the earlier release, for 40 items that have since gained a field.
func releasedOrder(t *testing.T) *cluster {
	t.Helper()
	c := newCluster(t, shop[stock[struct{ A, Note int }]](shopPath))
	c.buyAsReleased(stockOf(40))
	c.upgrade(shop[stock[struct{ A, Note, B int }]](shopPath))
	return c
}

// A miss makes every guess, so it is the yardstick.
func TestARepeatOfAReleasedKeyWithAMapIsFoundInFewGuesses(t *testing.T) {
	c := releasedOrder(t)
	hit := testing.AllocsPerRun(1, func() { c.expect("again 1", "buy", "ada", "1", stockOf(40)) })
	miss := testing.AllocsPerRun(1, func() { c.expect("422 key_reused", "buy", "ada", "1", stockOf(41)) })
	if hit > miss/5 {
		t.Errorf("a repeat makes %v allocations, and a miss %v", hit, miss)
	}
}

// A store admits that many together, and is taken for stalled after 2 s.
func TestABurstOfMissesOfAReleasedKeyStallsNoStore(t *testing.T) {
	if knownbug.Shows(t, `the worker is held`) {
		return
	}
	c, began := releasedOrder(t), time.Now()
	for i := range 400 {
		c.expect("422 key_reused", "buy", "ada", "1", stockOf(41))
		if took := time.Since(began); took > time.Second {
			t.Fatalf("the worker is held for %v by %d requests", took, i)
		}
	}
}
