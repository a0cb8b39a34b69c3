package consensus

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

const (
	// The log is compacted at either limit. A booting peer is sent all of it.
	compactEntries = 256
	compactBytes   = 1 << 20
	// keptEntries stay in memory beneath a snapshot, for followers just behind.
	keptEntries = 32
)

// position names a Raft entry.
type position struct{ term, index uint64 }

// origin is the position of the snapshot that an empty disk stands for.
var origin = position{term: 1, index: 1}

func (p position) less(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

type snapshot struct {
	at    position
	state []byte
}

func (s *snapshot) proto() *pb.Snapshot {
	return &pb.Snapshot{Data: s.state, Metadata: &pb.SnapshotMetadata{Term: new(s.at.term), Index: new(s.at.index), ConfState: voters()}}
}

func voters() *pb.ConfState {
	var cs pb.ConfState
	for s := range cell.Members {
		cs.Voters = append(cs.Voters, uint64(cell.Member(s)))
	}
	return &cs
}

// image is a record of the disk. With a snapshot it is a member's whole Raft
// state; without one it continues the records before it.
type image struct {
	term, vote, commit uint64
	snapshot           *snapshot
	entries            []*pb.Entry
	// lineage goes with a snapshot.
	lineage lineage
}

// last is the end of a whole image's log.
func (im *image) last() position {
	if len(im.entries) == 0 {
		return im.snapshot.at
	}
	e := im.entries[len(im.entries)-1]
	return position{e.GetTerm(), e.GetIndex()}
}

// raftLog is the library's storage: all of it in memory, and mirrored on a Disk.
type raftLog struct {
	*raft.MemoryStorage
	disk    Disk
	lineage lineage
	// snapshotIndex is the index of the snapshot, and grownBytes the size of the
	// records appended since.
	snapshotIndex uint64
	grownBytes    int
	// writes are on their way to the disk, and durable is where the log ends without them; see sync.go.
	writes  []write
	durable position
}

func openLog(disk Disk) (*raftLog, error) {
	records, err := disk.Load()
	if err != nil {
		return nil, err
	}
	l := &raftLog{disk: disk}
	l.remember(image{term: origin.term, commit: origin.index, snapshot: &snapshot{at: origin}})
	for i, record := range records {
		im, err := decodeImage(record)
		if err == nil && im.snapshot == nil && len(im.entries) > 0 && im.entries[0].GetIndex() > l.last().index+1 {
			err = errors.New("entries are missing before it")
		}
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", i+1, err)
		}
		l.remember(im)
	}
	return l, nil
}

// remember applies a record to the memory.
func (l *raftLog) remember(im image) {
	if im.snapshot != nil {
		l.MemoryStorage, l.snapshotIndex, l.lineage = raft.NewMemoryStorage(), im.snapshot.at.index, im.lineage
		check(l.ApplySnapshot(im.snapshot.proto()))
	}
	check(l.Append(im.entries))
	check(l.SetHardState(&pb.HardState{Term: &im.term, Vote: &im.vote, Commit: &im.commit}))
}

// save keeps what a Ready holds. A new commit index alone is not worth a sync:
// it goes with the next record, and a leader would tell it again. But a history's
// first commit is saved at once, since compareSeeds tells an abandoned history by it.
func (l *raftLog) save(rd raft.Ready) error {
	hard := rd.HardState
	if raft.IsEmptyHardState(hard) {
		hard = l.hardState()
	}
	im := image{term: hard.GetTerm(), vote: hard.GetVote(), commit: hard.GetCommit(), entries: rd.Entries}
	if !raft.IsEmptySnap(rd.Snapshot) {
		im.snapshot, im.lineage = snapshotOf(rd.Snapshot), l.lineage
		return l.replace(im)
	}
	seed := l.lineage.latest().seed
	firstCommit := l.hardState().GetCommit() <= seed && seed < im.commit
	l.remember(im)
	if !rd.MustSync && !firstCommit {
		return nil
	}
	record := im.encode()
	l.grownBytes, l.writes = l.grownBytes+len(record), append(l.writes, write{last: l.last()})
	return l.disk.Append(record)
}

// adopt replaces the log with one of another history, of which the disk holds nothing until that write ends.
func (l *raftLog) adopt(im image) error {
	invariant.Check(!l.syncing(), "a member that boots has finished its writes")
	l.durable = position{}
	return l.replace(im)
}

// replace makes a whole image the log.
func (l *raftLog) replace(im image) error {
	l.remember(im)
	return l.rewrite()
}

func (l *raftLog) rewrite() error {
	l.grownBytes = 0
	im := l.image()
	l.writes = append(l.writes, write{last: im.last()})
	return l.disk.Replace(im.encode())
}

func (l *raftLog) maybeCompact(applied uint64, m Machine) error {
	if applied == l.snapshotIndex || applied < l.snapshotIndex+compactEntries && l.grownBytes < compactBytes {
		return nil
	}
	_, err := l.CreateSnapshot(applied, voters(), m.Snapshot())
	check(err)
	l.snapshotIndex = applied
	if first, _ := l.FirstIndex(); applied >= first+keptEntries {
		check(l.Compact(applied - keptEntries))
	}
	return l.rewrite()
}

// Saved returns the snapshot in the member's log, which may be empty, and the commands after it, committed or not.
func (n *Node) Saved() (snapshot []byte, commands [][]byte) {
	im := n.log.image()
	for _, e := range im.entries {
		if len(e.GetData()) > 0 {
			commands = append(commands, e.GetData())
		}
	}
	return im.snapshot.state, commands
}

// image returns the whole log.
func (l *raftLog) image() image {
	hard := l.hardState()
	snap, err := l.Snapshot()
	check(err)
	im := image{term: hard.GetTerm(), vote: hard.GetVote(), commit: hard.GetCommit(), snapshot: snapshotOf(snap), lineage: l.lineage}
	if last := l.last().index; last > l.snapshotIndex {
		im.entries, err = l.Entries(l.snapshotIndex+1, last+1, math.MaxUint64)
		check(err)
	}
	return im
}

func (l *raftLog) hardState() *pb.HardState {
	hard, _, err := l.InitialState()
	check(err)
	return hard
}

func (l *raftLog) last() position {
	index, err := l.LastIndex()
	check(err)
	term, err := l.Term(index)
	check(err)
	return position{term, index}
}

func snapshotOf(s *pb.Snapshot) *snapshot {
	return &snapshot{position{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}, s.GetData()}
}

// check takes an error of the memory storage, which fails only if misused.
func check(err error) {
	if err != nil {
		invariant.Check(false, "the Raft log in memory is used within its bounds: "+err.Error())
	}
}

// diskVersion numbers the layout of a record. Version 1 had no lineage.
const diskVersion = 2

var diskLayouts = map[byte]func(*codec.Coder, *image){1: codeLog, diskVersion: codeImage}

func (im *image) encode() []byte {
	c := codec.Writer([]byte{diskVersion})
	codeImage(&c, im)
	return c.Buffer()
}

func decodeImage(record []byte) (image, error) {
	var im image
	if len(record) == 0 || diskLayouts[record[0]] == nil {
		return im, errors.New("written by another version of Cellgate")
	}
	c := codec.Reader(record[1:])
	diskLayouts[record[0]](&c, &im)
	return im, c.Done()
}
