package node

import (
	"bytes"
	"fmt"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// Until the CA has signed a cluster's first roster, its nodes pass on revocation lists. A node heeds a later list
// just as it does a roster on which it cannot run yet.

// RevocationList returns the latest that the node has, to be passed on to its peers. It is nil if the roster says as much.
func (n *Node) RevocationList() *config.RevocationList {
	list := n.sources.list.Load()
	if roster := n.Roster(); list != nil && roster != nil && roster.Follows(list.Cluster) {
		return nil
	}
	return list
}

// LearnRevocations takes a list from a peer. It is in force from the moment that this returns, and waits for no disk.
// Of one that has forked from the node's own, only what it withdraws is taken.
func (n *Node) LearnRevocations(encoded []byte) error {
	s := &n.sources
	if held := s.list.Load(); held != nil && bytes.Equal(held.Bytes(), encoded) {
		return nil
	}
	list, err := config.ParseRevocationList(encoded)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest().Follows(list.Cluster) {
		return nil
	}
	if err := list.Verify(n.Credentials().Trusted); err != nil {
		return err
	}
	err = s.admitList(list)
	n.announceLocked()
	return err
}

// listAhead returns the node's list if it is of a later revision than any configuration that the node has, or else nil.
func (s *sources) listAhead() *config.RevocationList {
	if list := s.list.Load(); list != nil && list.Revision > s.newest.Revision {
		return list
	}
	return nil
}

// latest returns the last word on who is let in.
func (s *sources) latest() *config.Cluster {
	if list := s.listAhead(); list != nil {
		return list.Cluster
	}
	return s.newest
}

// admitList takes a list that the CA has signed, or nil.
func (s *sources) admitList(list *config.RevocationList) error {
	if list == nil {
		return nil
	}
	if s.latest().Forks(list.Cluster) {
		s.heedFork(list.Cluster)
		return fmt.Errorf("its revision %d and this node's have forked: %w", list.Revision, config.ErrForked)
	}
	if held := s.list.Load(); held == nil || list.Revision > held.Revision {
		s.list.Store(list)
	}
	return nil
}
