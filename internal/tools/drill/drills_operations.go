package drill

import (
	"net/http"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

var bothTokens = []config.TokenKind{config.WalletToken, config.AdminToken}

func balanced(o *load.Options) { o.Balanced = true }

var operationDrills = []Drill{
	{
		Name: "evacuate", Set: CI, Summary: "a site is evacuated, restarted and restored, with no failed request",
		flawless: true,
		script: func(r *run) {
			r.operate(failover.Request{Op: failover.OpEvacuate, Site: "c"})
			r.awaitStatus(0, "site c to be empty", eachCell(func(c admin.Cell) bool { return c.Home != "c" && c.Standby != "c" }))
			r.noFailover(func() {
				r.kill(store("c"), member("c"))
				r.sleep(2 * time.Second)
				r.start("c")
				r.whole()
			})
			r.operate(failover.Request{Op: failover.OpRestore, Site: "c"})
			r.relyOn("c")
		},
	},
	{
		Name: "evacuate-interrupted", Set: CI, Summary: "an evacuation loses the controller's leader and a site that cells are moving to, and still finishes",
		script: func(r *run) {
			leader := r.leader()
			evacuation := r.begin(failover.Request{Op: failover.OpEvacuate, Site: "e"})
			r.sleepUpTo(2 * time.Second)
			r.kill(leader.Name)
			r.until(cell.CatchingUp, func() {})
			r.kill(store("d"))
			r.resumes()
			r.repair()
			r.resumes()
			r.complete(failover.OpEvacuate, evacuation)
		},
	},
	{
		Name: "add-and-drain", Set: CI, Summary: "a store is added, and another drained and retired, with no failed request",
		seeded: true, flawless: true,
		script: func(r *run) {
			r.shape.Stores = 2
			r.up()
			r.awaitStore("store-a2", "up", func(s admin.Store) bool { return s.Alive })
			r.operate(failover.Request{Op: failover.OpAdd, Store: "store-a2"})
			r.operate(failover.Request{Op: failover.OpDrain, Store: store("a")})
			r.awaitStatus(0, "the drained store to be unused", eachCell(func(c admin.Cell) bool {
				return !slices.Contains([]string{c.HomeStore, c.StandbyStore, c.SpareStore}, store("a"))
			}))
			r.noFailover(func() {
				r.stop(store("a"))
				r.operate(failover.Request{Op: failover.OpRetire, Store: store("a"), ConfirmStopped: true})
				r.sleep(2 * time.Second)
			})
		},
	},
	{
		Name: "replace-members", Set: CI, Summary: "each member's machine is replaced by an empty one, with no failed request",
		flawless: true,
		script: func(r *run) {
			r.noFailover(func() {
				for _, name := range r.named(cell.RoleController) {
					r.kill(name)
					r.wipe(name)
					r.start(name)
					r.whole()
				}
			})
		},
	},
	{
		Name: "rolling-restart", Set: CI, Summary: "every node is shut down and started in turn behind a load balancer, with no failed request",
		traffic: balanced, flawless: true,
		script: func(r *run) {
			for _, n := range r.nodes {
				r.stop(n.Name)
				r.start(n.Name)
				r.resumes()
				bound := patience
				if n.Role == cell.RoleController {
					bound = check.Bound
				}
				r.awaitStatus(bound, "the next restart to be safe", (*admin.Status).SafeToRestart)
				r.must(r.booted()) // No request would fail if the controller were wrong about this.
			}
			r.whole()
			r.protected()
		},
	},
	{
		Name: "failback", Set: CI, Summary: "while cells move back no request fails, and `status --check` passes at every look",
		script: func(r *run) {
			r.cut("c")
			r.resumes()
			r.heal()
			r.whole()
			r.unnoticed(func() {
				r.awaitStatus(patience, "the cells to settle", func(s *admin.Status) error {
					r.must(s.Check())
					return eachCell(func(c admin.Cell) bool { return c.Settled })(s)
				})
			})
		},
	},
	{
		Name: "replace-keys", Set: CI, Summary: "the authority, every certificate and both tokens are replaced, with no failed request",
		traffic: balanced, flawless: true,
		// The load cannot change its token. So it starts in the middle of one
		// replacement, and sees the end of that and the start of the next.
		prepare: func(r *run) { r.rekey(config.Changes{RotateTokens: bothTokens}, "add new tokens") },
		script: func(r *run) {
			old := r.firstInfo
			r.noFailover(func() {
				r.rekey(config.Changes{NewCA: true, RetireTokens: bothTokens}, "add a new authority, and retire the old tokens")
				r.rekey(config.Changes{RenewCerts: true}, "renew every certificate")
				r.rekey(config.Changes{RetireCA: true, RotateTokens: bothTokens}, "retire the old authority, and add new tokens")
			})
			for _, site := range r.sites {
				wallet := r.call(http.MethodGet, r.node(gateway(site)).URL+"/v1/cells", old.Token, "")
				status := r.call(http.MethodGet, r.node(member(site)).AdminURL+"/v1/status", old.AdminToken, "")
				r.demand(wallet.status == http.StatusUnauthorized && status.status == http.StatusUnauthorized,
					"site %s answers retired tokens with %s and %s", site, wallet, status)
			}
			// New connections show that the others hold the new certificates too.
			r.stop(store("a"), gateway("b"), member("c"))
			r.repair()
			r.whole()
			r.protected()
		},
	},
	{
		Name: "revoke-keys", Set: CI, Summary: "three certificates are revoked with no failed request, and a running gateway with a stolen one is shut out",
		flawless: true, script: (*run).revokeKeys,
	},
	{
		Name: "hold", Set: CI, Summary: "a hold stops failback but not failover, and a release ends it",
		script: func(r *run) {
			r.begin(failover.Request{Op: failover.OpHold, Reason: "a drill", For: time.Hour})
			r.cut("d")
			r.resumes()
			r.heal()
			r.whole()
			r.movesAtMost(0, func() { r.sleep(8 * time.Second) })
			r.begin(failover.Request{Op: failover.OpRelease})
			r.relyOn("d")
		},
	},
}
