package state

import (
	"slices"
	"sync"
)

// A long history is fetched in two steps. First, snapshots from several copies share out the large sealed files, and
// leave them in the cell's partial folder. Those snapshots are then discarded. An ordinary one follows, which
// finds most of them there. So its hot state is fresh when it is installed, however long the rest took.

// claims has the sealed files that one of the sharing snapshots has begun.
type claims struct {
	sync.Mutex
	files []sealedFile
}

// take claims a file, unless any of its contents are claimed.
func (c *claims) take(f sealedFile) bool {
	c.Lock()
	defer c.Unlock()
	if slices.ContainsFunc(c.files, f.overlaps) {
		return false
	}
	c.files = append(c.files, f)
	return true
}

// MayShare lets a new snapshot become the first step, if its listing shows that it lacks several large sealed files.
func (s *Snapshot) MayShare() { s.mayShare = true }

// IsSharing reports whether it has. It can then be written to its end, but not finished.
func (s *Snapshot) IsSharing() bool { return s.claims != nil }

// NewHelper starts a snapshot, for another source, that shares the work with this one.
func (s *Snapshot) NewHelper() *Snapshot {
	return &Snapshot{state: s.state.folder.newState(s.state.name.cell), claims: s.claims, isHelper: true}
}

func (s *Snapshot) isWorthSharing(file listedFile) bool {
	return !file.held && file.isSealed() && file.size > s.state.folder.MemoryBytes/smallShare
}

// hasRoomToShare reports whether the disk will not run short, which would empty the partial folder. What
// a helper has written counts twice, until this snapshot has passed over it.
func (s *Snapshot) hasRoomToShare() bool {
	r := s.state.folder.Room()
	return uint64(s.state.folder.expected.Load()+s.bytes)+shortFactor*r.Reserve() <= r.Free
}

// maybeShare comes once the snapshot knows what it lacks.
func (s *Snapshot) maybeShare() {
	if i := slices.IndexFunc(s.files, s.isWorthSharing); s.mayShare && i >= 0 && slices.ContainsFunc(s.files[i+1:], s.isWorthSharing) && s.hasRoomToShare() {
		s.claims = new(claims)
	}
	s.claimNext()
}

// claimNext has a sharing snapshot pass over files until it has claimed one. It comes between two files.
func (s *Snapshot) claimNext() {
	for i := 0; s.IsSharing() && i < len(s.files); i++ {
		n, _ := parseSealed(s.files[i].name)
		if s.isWorthSharing(s.files[i]) && s.claims.take(n) {
			return
		}
		if !s.files[i].held {
			s.files[i].held = true
			s.expect(-s.files[i].size)
		}
	}
}

// Lacks returns how many more bytes of the stream the snapshot is sure to need before it can Skip.
func (s *Snapshot) Lacks() (bytes int64) {
	var lacking bool
	for _, file := range s.files {
		if lacking && (file.held || s.IsSharing()) {
			break
		}
		bytes, lacking = bytes+file.size, !file.held
	}
	return bytes
}
