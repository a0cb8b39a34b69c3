package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/sys/filelock"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

const (
	publicMode fs.FileMode = 0o644
	secretMode fs.FileMode = 0o600
	// parallelWrites lets the syncs of many small files share the disk's commits.
	parallelWrites = 16
)

// Plan is one run of Init, worked out but not yet written.
type Plan struct {
	// Cluster is the configuration as it will be.
	Cluster *Cluster

	path        string
	old         *Cluster
	movesMember bool
	// revokes says that a node is revoked by name.
	revokes bool
	// signer is the CA that was the newest before this run, which every node trusts already.
	signer pki.Pair
	// The files to write. Those of authorities depend on their order.
	authorities, certificates, firstTokens, configuration, nextKey, tokens []file
	// keyChanges describes what becomes of the CAs, and a renewal.
	keyChanges []string
	// endedTokens are files to delete, so that no later token of the name revives theirs.
	endedTokens []string
}

type file struct {
	path string
	text []byte
	mode fs.FileMode
}

func (p *Plan) isFirst() bool { return len(p.old.Nodes) == 0 }

// batches orders the files so that a crash between any two leaves a cluster that works.
// cluster.yaml never names a certificate, or a kind's first token, that is not there. A later
// token's file follows it, or the next run would take the token for an overwritten one. So does a
// later CA's key, which replaces the only one that could endorse it.
func (p *Plan) batches() [][]file { return slices.Concat(p.earlyBatches(), p.lateBatches()) }

// earlyBatches change nothing until the configuration follows.
func (p *Plan) earlyBatches() [][]file {
	return append(slices.Collect(slices.Chunk(p.authorities, 1)), p.certificates, p.firstTokens)
}

func (p *Plan) lateBatches() [][]file { return [][]file{p.configuration, p.nextKey, p.tokens} }

// Apply writes the files, and returns the configuration.
func (p *Plan) Apply() (*Cluster, error) {
	unlock, err := p.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	return p.finish(p.batches())
}

// finish deletes the files of tokens that have ended, writes the last batches, and returns the configuration.
func (p *Plan) finish(batches [][]file) (*Cluster, error) {
	if err := remove(p.endedTokens); err != nil {
		return nil, err
	}
	if err := writeBatches(batches); err != nil {
		return nil, err
	}
	return Load(p.path)
}

func remove(paths []string) error {
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func writeBatches(batches [][]file) error {
	for _, batch := range batches {
		var group errgroup.Group
		group.SetLimit(parallelWrites)
		for _, f := range batch {
			group.Go(func() error { return atomicfile.Write(f.path, f.text, f.mode) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// lock keeps other runs from writing, and fails if one has written since this plan was made: its changes would be undone.
func (p *Plan) lock() (unlock func(), err error) {
	dir := p.Cluster.KeyDir
	if err := errors.Join(os.MkdirAll(filepath.Join(dir, certsDir), 0o755), os.MkdirAll(filepath.Join(dir, secretsDir), 0o700)); err != nil {
		return nil, err
	}
	folder, err := filelock.Await(filepath.Join(dir, secretsDir))
	if err != nil {
		return nil, err
	}
	if err := p.checkCurrent(); err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return func() { _ = folder.Close() }, nil
}

// ErrOvertaken is the error of a plan whose folder has changed since it was made.
var ErrOvertaken = errors.New("this one wrote nothing: run it again")

func (p *Plan) checkCurrent() error {
	now, err := Load(p.path)
	switch {
	case p.isFirst() && errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && (now.ID != p.old.ID || now.Revision != p.old.Revision || now.RevisionID() != p.old.RevisionID()):
		return fmt.Errorf("another run has changed %s meanwhile, so %w", p.path, ErrOvertaken)
	}
	return err
}

// Files lists the paths that Apply writes.
func (p *Plan) Files() []string { return pathsOf(slices.Concat(p.batches()...)) }

func pathsOf(files []file) (paths []string) {
	for _, f := range files {
		paths = append(paths, f.path)
	}
	return paths
}

// Describe says what changes in a cluster that exists, a line for each change.
func (p *Plan) Describe() (lines []string) {
	if p.isFirst() {
		return nil
	}
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	address := func(n Node) string { return cmp.Or(n.Address, n.HTTP) }
	before, after := p.old.entries(), p.Cluster.entries()
	for _, was := range p.old.Nodes {
		if _, stays := after[was.Name]; !stays {
			say("remove %s %s from %s", was.Role, was.Name, address(was))
		}
	}
	for _, n := range p.Cluster.Nodes {
		switch was, known := before[n.Name]; {
		case !known:
			say("add %s %s on %s", n.Role, n.Name, address(n))
		case was.SiteName != n.SiteName:
			say("move %s %s from site %s to site %s, on %s", n.Role, n.Name, was.SiteName, n.SiteName, address(n))
		case address(was) != address(n):
			say("move %s %s from %s to %s", n.Role, n.Name, address(was), address(n))
		case was != n:
			say("change the count, ports or data folder of %s %s", n.Role, n.Name)
		}
	}
	for _, r := range p.Cluster.Revoked {
		switch n, listed := after[r.Name]; {
		case slices.Contains(p.old.Revoked, r):
		case listed && n.Role == r.Role:
			say("revoke the certificates that %s has had, and issue a new one", r.Name)
		case !r.Drains && !slices.Contains(p.Cluster.Sites, r.Name):
			say("revoke the certificates that %s has had", r.Name)
		case slices.Contains(p.Cluster.Sites, r.Name) && exists(p.Cluster.sharedCertFile(r.Name)):
			say("revoke %s%s.pem: each gateways' host of site %[1]s needs its own certificate first", r.Name, gatewaysSuffix)
		}
	}
	switch p.Cluster.Backup {
	case p.old.Backup:
	case NoBackup:
		say("expect no backup, and trust the folders that nodes start on after a power cut")
	default:
		say("expect a backup, without which cells wait for recover after a power cut")
	}
	if change := p.describeArchiveKey(); change != "" {
		say("%s", change)
	}
	if p.old.PlainHTTP != p.Cluster.PlainHTTP {
		say("set plain_http to %t, for each member and gateway from its next start", p.Cluster.PlainHTTP)
	}
	return slices.Concat(p.describeSites(), lines, p.describeRegions(), p.describeStandbys(), p.describeHistory(), p.keyChanges, p.describeTokens())
}

// entries returns the entries of Nodes, by name.
func (c *Cluster) entries() map[string]Node {
	byName := make(map[string]Node, len(c.Nodes))
	for _, n := range c.Nodes {
		byName[n.Name] = n
	}
	return byName
}
