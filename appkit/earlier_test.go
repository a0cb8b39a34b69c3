package appkit

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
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
