package drill

import (
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

// revokeKeys follows the manual's steps for a stolen key of each role.
func (r *run) revokeKeys() {
	thief := &canary{via: r.copyGateway(gateway("b"))}
	r.await(check.Bound, "the stolen key to work", func() error {
		thief.last = r.deposit(thief)
		if !thief.last.ok() {
			return errors.New(thief.String())
		}
		return nil
	})
	r.say("a stranger with site b's gateway key takes writes")

	r.stop(store("a"), member("c"))
	r.noFailover(func() {
		r.step(func() error {
			return r.lab.IssueKeys(config.Changes{Revoke: []string{gateway("b"), store("a"), member("c")}})
		},
			"operator: revoke three keys, and hand out the new certificates")
		r.sleep(reloadTime)
		r.rekey(config.Changes{}, "hand out the new configuration")
		r.repair()
		r.whole()
		r.awaitStatus(patience, "the store and the member to be back", (*admin.Status).SafeToRestart)
	})
	r.refuses(everyCell(thief.via), http.StatusServiceUnavailable, http.StatusGatewayTimeout)
	r.say("the stranger, which has run throughout, serves no read or write")
}

// copyGateway starts a gateway that is no part of the lab, on a copy of one's files.
// Nobody gives it new ones.
func (r *run) copyGateway(name string) *node {
	cluster, err := r.lab.Config()
	r.must(err)
	self, _ := cluster.Named(name)
	stolen := cluster.Clone()
	stolen.KeyDir = r.path("stolen")
	r.must(os.MkdirAll(r.path("stolen", "certs"), 0o700))
	for from, to := range map[string]string{cluster.CAFile(): stolen.CAFile(), cluster.CertFile(self): stolen.CertFile(self)} {
		text, err := os.ReadFile(from)
		r.must(errors.Join(err, os.WriteFile(to, text, 0o600)))
	}
	free, err := new(net.ListenConfig).Listen(r.ctx, "tcp", "127.0.0.1:0")
	r.must(err)
	r.must(free.Close())
	own := &stolen.Nodes[slices.IndexFunc(stolen.Nodes, func(n config.Node) bool { return n.Name == name })]
	own.HTTP, own.Metrics = free.Addr().String(), ""
	r.must(stolen.Save(r.path("stolen", config.FileName)))

	process := exec.CommandContext(r.ctx, r.lab.Binary(), string(cell.RoleGateway), "--config", r.path("stolen", config.FileName), "--name", name)
	r.must(process.Start())
	r.atEnd(func() { _, _ = process.Process.Kill(), process.Wait() })
	stranger := new(node)
	stranger.Name, stranger.URL = "a stranger", stolen.URL(*own)
	return stranger
}
