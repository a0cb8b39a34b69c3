package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// maxLists bounds the forks of a configuration whose revocations a node takes from its peers.
const maxLists = 8

// sources is what a node's settings are made from. Its lock is never held across I/O, or a
// question to the node's role, so the goroutine that reads a connection can take it.
type sources struct {
	mu sync.Mutex
	// file is the newest configuration that the node has followed, and credentials were read with it.
	file        *config.Cluster
	credentials *pki.Credentials
	// stores are those that file drops, and that still hold cells.
	stores []config.Node
	// lists are the newest revocation lists from files and peers. None follows another. A member
	// or a store takes one that forks from its file only from most members. The slice is replaced, never changed.
	lists []*config.RevocationList
	// told has, for each member, the lists that were news when it passed them on.
	told [cell.Members][]*config.RevocationList
	// ignored is why the files on disk were last refused, and failure why they are not wholly in use.
	ignored, failure error
	// outdated says which of the key files that go with file is missing.
	outdated error
}

// settings is what a node runs on for a time.
type settings struct {
	config      *config.Cluster
	credentials *pki.Credentials
	lists       []*config.RevocationList
	// replaced is closed when later settings have taken over.
	replaced chan struct{}
}

// RevocationLists returns those that the node heeds, to be passed on to its peers.
func (n *Node) RevocationLists() []*config.RevocationList { return n.current.Load().lists }

// LearnRevocations takes a revocation list from a peer. If it is news, what it withdraws is
// refused from the moment that this returns. It does not wait for a disk.
func (n *Node) LearnRevocations(from cell.NodeID, encoded []byte) error {
	if slices.ContainsFunc(n.RevocationLists(), func(l *config.RevocationList) bool { return bytes.Equal(l.Bytes(), encoded) }) {
		return nil
	}
	list, err := config.ParseRevocationList(bytes.Clone(encoded))
	if err != nil {
		return err
	}
	s := &n.sources
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.covers(list) {
		return nil
	}
	if err := list.Verify(n.Credentials().Trusted); err != nil {
		return err
	}
	s.noteTold(from, list)
	if n.Self.Role.KeepsData() && list.Forks(s.file) && !s.heededByMost(list) || len(s.lists) >= maxLists && !slices.ContainsFunc(s.lists, list.Follows) {
		return fmt.Errorf("the peer's revision %d and this node's configuration have forked", list.Revision)
	}
	s.add(list)
	n.publishLocked()
	n.Log.Info("a peer has passed on the revocations of another configuration", "revision", list.Revision, "own_revision", s.file.Revision)
	select {
	case n.reloads.learned <- struct{}{}:
	default:
	}
	return nil
}

func (s *sources) noteTold(from cell.NodeID, list *config.RevocationList) {
	if from >= 1 && from <= cell.Members {
		told := append(slices.DeleteFunc(s.told[from-1], list.Follows), list)
		s.told[from-1] = told[max(len(told)-maxLists, 0):]
	}
}

// heededByMost reports whether a quorum of members has passed on a list, or one that follows it. Then it is
// the node's own file that has left the cluster's line, and to heed the list spreads no fork.
func (s *sources) heededByMost(list *config.RevocationList) bool {
	members := 0
	for _, told := range s.told {
		if slices.ContainsFunc(told, func(l *config.RevocationList) bool { return l.Follows(list) }) {
			members++
		}
	}
	return members >= cell.Quorum
}

// covers reports whether a list has no news.
func (s *sources) covers(list *config.RevocationList) bool {
	return list == nil || slices.ContainsFunc(s.lists, func(held *config.RevocationList) bool { return held.Follows(list) })
}

func (s *sources) add(list *config.RevocationList) {
	if !s.covers(list) {
		s.lists = append(slices.DeleteFunc(slices.Clone(s.lists), list.Follows), list)
	}
}

// checkNext refuses a configuration that must not take the place of the node's.
func (s *sources) checkNext(next *config.Cluster) error {
	if err := s.file.CheckSuccessor(next); err != nil {
		return err
	}
	// A list that the file does not come from may be of a revision that was given up. It
	// stays in force beside the file's own, and so need not keep the file out.
	for _, list := range s.lists {
		if err := list.CheckFork(next); err != nil {
			return err
		}
	}
	return nil
}

// admit checks a new file, and heeds its revocations at once, whatever else in it is wrong or must wait.
func (n *Node) admit(next *config.Cluster) error {
	s := &n.sources
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.checkNext(next); err != nil {
		return err
	}
	if list := next.RevocationList(); !s.covers(list) {
		s.add(list)
		n.publishLocked()
	}
	return nil
}

// follow has the node run on a configuration that was admitted.
func (n *Node) follow(cfg *config.Cluster, credentials *pki.Credentials, stores []config.Node) {
	s := &n.sources
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file, s.credentials, s.stores, s.ignored = cfg, credentials, stores, nil
	n.publishLocked()
}

// ignore notes why the files on disk are refused.
func (n *Node) ignore(why error) {
	n.sources.mu.Lock()
	defer n.sources.mu.Unlock()
	n.sources.ignored = why
	n.noteFailureLocked()
}

// publishLocked makes new settings from the sources.
func (n *Node) publishLocked() {
	s := &n.sources
	cfg := s.file.Keeping(s.stores)
	for _, list := range s.lists {
		cfg = cfg.Restrict(list)
	}
	s.outdated = s.file.CheckCurrent(n.Self, s.credentials)
	n.noteFailureLocked()
	if old := n.current.Swap(&settings{cfg, cfg.Narrow(s.credentials), s.lists, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
	n.refusals.forget()
}

func (n *Node) noteFailureLocked() {
	s := &n.sources
	was := s.failure
	self, _ := s.file.Named(n.Self.Name)
	switch {
	case s.ignored != nil:
		s.failure = s.ignored
	case len(s.stores) > 0:
		s.failure = errStoresInUse(s.stores)
	case s.outdated != nil:
		s.failure = s.outdated
	case self.DataDir != n.Self.DataDir && n.Self.DataDir == n.configured.DataDir: // With --data the file has no say.
		s.failure = fmt.Errorf("it would start on the data folder %s, and runs on %s: put data_dir back, or move the folder while the node is stopped", self.DataDir, n.Self.DataDir)
	case slices.ContainsFunc(s.lists, func(l *config.RevocationList) bool { return l.Forks(s.file) && l.TakesFrom(s.file) }):
		s.failure = errors.New("a revision from another copy of init's folder has withdrawn a token, a scope or a key that this file has: " +
			"if this file is the right one, replace that token or key")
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

// ReloadFailure says why the node does not run on just the files that its disk has, or is empty.
func (n *Node) ReloadFailure() string {
	if why := n.failure(); why != nil {
		return why.Error()
	}
	return ""
}
