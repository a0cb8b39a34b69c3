package drill

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/verify"
	"github.com/ferrowise/cellgate/wallet"
)

// smallLimits has stores flush and trim within seconds. With the usual ones, no
// drill lasts long enough for either.
var smallLimits = lab.Options{StoreFlags: []string{"--log-mib", "1", "--memory-mib", "8"}}

var engineDrills = []Drill{
	{
		Name: "small-limits", Set: CI, Summary: "stores flush and trim all the time, while a pair is killed and a site stays away beyond the logs",
		shape: smallLimits,
		script: func(r *run) {
			r.trims(r.named("store")...)
			r.kill(store("a"), store("b"))
			r.start(store("a"), store("b"))
			r.whole()
			r.protected()
			r.cut("c")
			r.resumes()
			r.trims(store("a"), store("b"), store("d"), store("e"))
			r.heal()
			r.logs(store("c"), "fetched a snapshot")
			r.kill(store("c"))
			r.start(store("c"))
			r.whole()
			r.relyOn("c")
			r.verifiesSound()
		},
	},
	{
		Name: "wrong-state", Set: CI, Summary: "a store's state is wrong under good checksums: it finds that out unasked, and none answers from it",
		script: func(r *run) {
			all := everyCell(r.node(gateway("a")))
			r.insist(all, r.deposit)
			paired := slices.DeleteFunc(r.status().Cells, func(c admin.Cell) bool { return c.Home != "a" && c.Standby != "a" })
			r.stop(store("a"))
			r.forgetCanaries(store("a"), paired)
			r.keepStill()
			r.start(store("a"))
			r.protected()
			noneLacksItsAccount := func(call func(*canary) answer) {
				r.callEach(all, call)
				for _, c := range all {
					r.demand(c.last.status != http.StatusNotFound, "a wrong state has answered: %v", c)
				}
			}

			// As a spare, a takes b's place in these pairs. No request touches the missing accounts meanwhile.
			r.kill(store("b"))
			r.demand(slices.ContainsFunc(paired, func(c admin.Cell) bool { return c.Spare == "b" }), "b is the spare of none of those cells")
			r.awaitStatus(patience, "every cell to serve, even those whose third copy is away", eachCell(func(c admin.Cell) bool {
				return !c.Closed && c.State == cell.Serving
			}))
			noneLacksItsAccount(r.read)
			noneLacksItsAccount(r.deposit)
			r.start(store("b"))
			r.resumes()

			// Failback makes a the home of others, while their missing accounts are being read.
			r.begin(failover.Request{Op: failover.OpRelease})
			r.awaitStatus(patience, "the cells to settle", func(s *admin.Status) error {
				noneLacksItsAccount(r.read)
				return eachCell(func(c admin.Cell) bool { return c.Settled && c.Protected })(s)
			})
			r.changedAt = 0 // Failback has no promised time.
			r.resumes()
			r.logs(store("a"), integrity.ErrWrong.Error())
			r.verifiesSound()
		},
	},
}

// trims waits until stores have dropped all the log that they hold now.
func (r *run) trims(names ...string) {
	written := map[string]float64{}
	for _, name := range names {
		written[name] = r.metric(name, "cellgate_store_log_written_bytes_total")
	}
	for _, name := range names {
		r.await(2*time.Minute, name+" to trim its log", func() error {
			// The size is read last, which can only understate what has gone.
			total := r.metric(name, "cellgate_store_log_written_bytes_total")
			if total-r.metric(name, "cellgate_store_log_bytes") <= written[name]+trimMarginBytes {
				return errors.New("it has not")
			}
			return nil
		})
	}
	r.say("%s have flushed and trimmed", list(names))
}

// trimMarginBytes is log enough to hold an entry of every cell.
const trimMarginBytes = 256 << 10

func (r *run) metric(name, metric string) float64 {
	page := r.call(http.MethodGet, r.node(name).MetricsURL+"/metrics", "", "")
	match := regexp.MustCompile(`(?m)^` + metric + ` (\S+)$`).FindSubmatch(page.body)
	r.demand(match != nil, "%s does not give %s: %s", name, metric, page)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	r.must(err)
	return value
}

// forgetCanaries removes some cells' canaries from the states of a store that is
// down. Every checksum and mark stays right, as after a bug or a fault of memory.
func (r *run) forgetCanaries(name string, cells []admin.Cell) {
	r.fault(func() error {
		engine, err := storage.Open(r.node(name).DataDir, storage.Options{})
		if err != nil {
			return err
		}
		for _, c := range cells {
			key := append([]byte{wallet.AccessHints.Resident[0]}, r.canaries[c.Cell]...)
			err = errors.Join(err, engine.States().Current(c.Cell).Plant(state.WrongRow{Key: key, OnDisk: true}))
		}
		engine.Flush()
		return errors.Join(err, engine.Close())
	}, "remove an account from %d states of %s", len(cells), name)
}

func (r *run) verifiesSound() {
	r.protected()
	r.await(patience, "verify to read every copy", func() error {
		result := r.verify()
		r.demand(result.Verdict != verify.Faulty, "verify finds a fault: %+v, %v", result.Differing[:min(1, len(result.Differing))], result.Books.Problems)
		if result.Verdict != verify.Sound {
			return errors.New("it has not")
		}
		return nil
	})
}
