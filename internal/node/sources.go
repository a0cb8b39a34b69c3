package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// sources is what a node's settings are made from. Its lock is never held across I/O, or a
// question to the node's role, so the goroutine that reads a connection can take it.
type sources struct {
	mu sync.Mutex
	// newest is the latest configuration from the node's file, its peers or its last run. Each comes from the one before.
	newest *config.Cluster
	// roster is the latest of those that the CA has signed, or nil. It may be read without the lock.
	roster atomic.Pointer[config.Roster]
	// accessSince is a revision from which on, up to roster, no token or revocation has changed. It may be read without the lock.
	accessSince atomic.Uint64
	// list is the latest revocation list on newest's line, or nil. It may be ahead of newest, and be read without the lock.
	list atomic.Pointer[config.RevocationList]
	// foreign is what has been withdrawn by revisions that newest does not come from.
	foreign config.Withdrawals
	// forks has the latest rosters of a few lines that newest is not on. It may be read without the lock, and no slice of it changes.
	forks atomic.Pointer[[]*config.Roster]
	// inUse is what the node runs on. It is made from newest, unless the node is yet to follow that, or cannot.
	inUse inUse
	// ignored is why the last reload was not whole, and failure why the node does not run on just what it has been given.
	ignored, failure error
	// outdated says which of the key files that go with inUse is missing.
	outdated error
}

// inUse is a configuration that a node has followed.
type inUse struct {
	// from is the value of sources.newest that config was made from.
	from, config *config.Cluster
	credentials  *pki.Credentials
	// stores are those that config drops, and that still hold cells.
	stores []config.Node
}

// settings is what a node runs on for a time.
type settings struct {
	config      *config.Cluster
	credentials *pki.Credentials
	// replaced is closed when later settings have taken over.
	replaced chan struct{}
}

// Roster returns the latest that the node has, to be passed on to its peers, or nil.
func (n *Node) Roster() *config.Roster { return n.sources.roster.Load() }

// AccessChangedSince reports whether a request that was checked by a revision must be checked again, by the
// node's Roster. Its gateway gets that as any peer does. It is cheap enough for each message.
//
// A gateway on a fork is let through, since it would never follow. One that has yet to hear of version.V3 names
// no revision, and is taken to have the first.
func (n *Node) AccessChangedSince(checked cell.RosterTag) bool {
	if max(checked.Revision(), 1) >= n.sources.accessSince.Load() || n.ClusterVersion() < version.V3 {
		return false
	}
	return n.Roster().Supersedes(checked)
}

// Newest returns the latest configuration that the node has, on which it may not run yet.
func (n *Node) Newest() *config.Cluster {
	n.sources.mu.Lock()
	defer n.sources.mu.Unlock()
	return n.sources.newest
}

// ParseRoster reads one, and checks that a CA of this node's has signed it.
func (n *Node) ParseRoster(encoded []byte) (*config.Roster, error) {
	cfg, credentials := n.Trust()
	return config.ParseRoster(encoded, cfg.KeyDir, credentials.Trusted)
}

// LearnRoster takes a roster from a peer, or from the controller's log. Its tokens and revocations are in force from
// the moment that this returns, and the rest once the node has saved it. It does not wait for a disk.
// Of one that has forked from the node's own, only what it withdraws is taken.
func (n *Node) LearnRoster(encoded []byte) error {
	n.reloads.learning.Lock()
	defer n.reloads.learning.Unlock()
	if held := n.Roster(); held != nil && held.Covers(encoded) {
		return nil
	}
	roster, err := n.ParseRoster(encoded)
	if err != nil {
		return err
	}
	s := &n.sources
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest.Follows(roster.Cluster) { // The node's own file is as new, and was edited.
		s.keep(roster)
		return nil
	}
	err = s.admit(roster.Cluster)
	if err == nil {
		s.keep(roster)
	} else {
		s.heedFork(roster.Cluster)
		s.keepFork(roster)
		err = fmt.Errorf("its revision %d and this node's have forked: %w", roster.Revision, err)
	}
	n.announceLocked()
	return err
}

// announceLocked puts what a peer has told in force, and has the node save it.
func (n *Node) announceLocked() {
	n.publishLocked()
	select {
	case n.reloads.learned <- struct{}{}:
	default:
	}
}

// heedFork takes what has been withdrawn by a revision that is not on the node's line.
func (s *sources) heedFork(fork *config.Cluster) {
	s.foreign = s.foreign.Plus(fork.WithdrawalsFor(s.latest()))
}

// maxForks bounds the forks that a node passes on. Each takes an operator's mistake.
const maxForks = 4

// keepFork notes a roster that has forked from the node's own, unless it has a later one of that line.
func (s *sources) keepFork(fork *config.Roster) {
	var kept []*config.Roster
	if held := s.forks.Load(); held != nil {
		kept = *held
	}
	if slices.ContainsFunc(kept, func(r *config.Roster) bool { return r.Follows(fork.Cluster) }) {
		return
	}
	kept = append(slices.DeleteFunc(slices.Clone(kept), func(r *config.Roster) bool { return fork.Follows(r.Cluster) }), fork)
	s.forks.Store(new(kept[max(len(kept)-maxForks, 0):]))
}

// Forks returns the rosters that the node has met and cannot follow. The pointer is nil, or changes whenever they do.
// A router passes them on, since its gateways hear nobody else, and it may itself be the one that has strayed.
func (n *Node) Forks() *[]*config.Roster { return n.sources.forks.Load() }

// admit makes a configuration the newest, unless it must not take that one's place. An earlier revision changes nothing.
func (s *sources) admit(next *config.Cluster) error {
	if s.newest.Follows(next) && next.Revision < s.newest.Revision {
		return nil
	}
	if err := s.newest.CheckSuccessor(next); err != nil {
		return err
	}
	s.newest = next
	if list := s.list.Load(); list != nil && next.Forks(list.Cluster) {
		s.list.Store(nil)
		s.heedFork(list.Cluster)
	}
	return nil
}

// keep takes a roster that newest comes from, or nil.
func (s *sources) keep(roster *config.Roster) {
	held := s.roster.Load()
	if roster == nil || held != nil && roster.Revision <= held.Revision {
		return
	}
	s.roster.Store(roster)
	if held == nil || !held.SameAccess(roster.Cluster) {
		s.accessSince.Store(roster.Revision)
	}
}

// admitFile checks the node's file, and heeds its revocations at once, whatever else in it is wrong or must wait.
func (n *Node) admitFile(file *config.Cluster, signed *config.Roster) error {
	s := &n.sources
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.newest
	if err := s.admit(file); err != nil {
		return err
	}
	s.keep(signed)
	_ = s.admitList(file.RevocationList(n.Credentials().Trusted)) // The file is on the node's line.
	if s.newest.Revision > was.Revision {
		n.publishLocked()
	}
	return nil
}

// endReload has the node run on next, unless that is nil, and notes what was wrong.
func (n *Node) endReload(next *inUse, wrong error) {
	s := &n.sources
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ignored = wrong
	if next == nil {
		n.noteFailureLocked()
		return
	}
	s.inUse = *next
	n.publishLocked()
}

// publishLocked makes new settings from the sources.
func (n *Node) publishLocked() {
	s := &n.sources
	cfg := s.inUse.config.Keeping(s.inUse.stores)
	if latest := s.latest(); latest != s.inUse.from {
		cfg = cfg.Heeding(latest)
	}
	cfg = cfg.Without(s.foreign)
	s.outdated = s.inUse.config.CheckCurrent(n.Self, s.inUse.credentials)
	n.noteFailureLocked()
	if old := n.current.Swap(&settings{cfg, cfg.Narrow(s.inUse.credentials), make(chan struct{})}); old != nil {
		close(old.replaced)
	}
	n.refusals.forget()
}

func (n *Node) noteFailureLocked() {
	s := &n.sources
	was := s.failure
	self, _ := s.inUse.config.Named(n.Self.Name)
	switch {
	case s.ignored != nil:
		s.failure = s.ignored
	case len(s.inUse.stores) > 0:
		s.failure = errStoresInUse(s.inUse.stores)
	case s.outdated != nil:
		s.failure = s.outdated
	case self.DataDir != n.Self.DataDir && n.Self.DataDir == n.configured.DataDir: // With --data the file has no say.
		s.failure = fmt.Errorf("it would start on the data folder %s, and runs on %s: put data_dir back, or move the folder while the node is stopped", self.DataDir, n.Self.DataDir)
	case s.foreign.TakeFrom(s.newest):
		s.failure = errors.New("a revision from another copy of the cluster's folder has withdrawn a token, a right or a key that this one has: " +
			"if this one is right, replace that token or key")
	default:
		s.failure = nil
	}
	if s.failure != nil && (was == nil || was.Error() != s.failure.Error()) {
		n.Log.Error("new configuration ignored", "error", s.failure, "only_in_part", s.ignored == nil)
	}
}

func (n *Node) failure() error {
	n.sources.mu.Lock()
	defer n.sources.mu.Unlock()
	return n.sources.failure
}

// ReloadFailure says why the node does not run on just what it has been given, or is empty.
func (n *Node) ReloadFailure() string {
	if why := n.failure(); why != nil {
		return why.Error()
	}
	return ""
}
