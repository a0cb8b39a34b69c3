package wallet

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

// totalsAt runs the report as `export` does, on the homes' states and their earlier snapshots.
func totalsAt(t *testing.T, homes []*home, snapshots []kv.Memory) (rows [][]any, readHistory bool) {
	tally := TotalsReport.New(nil)
	add := func(i int, history bool) {
		keys := maps.Clone(snapshots[i])
		maps.Copy(keys, homes[i].applied)
		for key := range keys {
			if strings.IndexByte(TotalsReport.Tables, key[0]) >= 0 && history == (Schema.IsAppendOnly(key[0]) && snapshots[i][key] != nil) {
				must(t, tally.Add(homes[i].id, []byte(key), snapshots[i][key], homes[i].applied[key]))
			}
		}
	}
	for i := range homes {
		add(i, false)
	}
	for i, h := range homes {
		if tally.NeedsHistory(h.id) {
			readHistory = true
			add(i, true)
		}
	}
	rows, err := tally.Rows()
	must(t, err)
	return rows, readHistory
}

func TestTheTotalsOfAnyCutAreThoseOfAWholeAudit(t *testing.T) {
	seen := map[bool]int{}
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b, c, ann, bob, cy := threeCells(t)
		c.do(Command{Op: OpImport, Accounts: []Opening{{c.name(1), 7, "XTS"}}}, OK)
		homes, ids := []*home{a, b, c}, []string{ann, bob, cy, c.name(1), b.name(9)}
		snapshots := []kv.Memory{a.applied, b.applied, c.applied}
		for step := range 100 {
			i, key, payee := random.IntN(3), strconv.Itoa(step), func() string { return ids[random.IntN(len(ids))] }
			switch from, to := homes[i], homes[(i+1+random.IntN(2))%3]; random.IntN(8) {
			case 0:
				from.start(transfer(ids[i], key, payee(), 3))
			case 1:
				from.start(payOut(ids[i], key, Mode(random.IntN(2)), leg(payee(), 1), leg(payee(), 2)))
			case 2:
				snapshots[i] = from.applied
			case 3:
				if from.failOver(); seed%2 == 0 { // What is rejected is then in doubt.
					from.at.Restored = from.committed
				}
			default:
				if batch := from.batch(to); batch != nil {
					if ack := to.receive(from, batch); random.IntN(2) == 0 {
						from.settle(to, ack)
					}
				}
			}
			homes[i].commit()
			book := balanced(homes...).Currencies[""]
			rows, readHistory := totalsAt(t, homes, snapshots)
			equal(t, rows, [][]any{
				{"", book.Balances.value(), book.OnHold.value(), book.InFlight.Add(book.InDoubt).value(), int64(100)},
				{"XTS", int64(7), int64(0), int64(0), int64(7)},
			})
			seen[readHistory]++
		}
	}
	equal(t, min(seen[true], seen[false]) > 50, true)
}

func TestATotalThatNoNumberHoldsIsText(t *testing.T) {
	most := MoneyOf(1<<63 - 1)
	equal(t, []any{most.value(), MoneyOf(-5).value(), most.Add(MoneyOf(1)).value()}, []any{int64(1<<63 - 1), int64(-5), "9223372036854775808"})
}
