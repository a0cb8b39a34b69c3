// Package consensus is one of the controller's five Raft members, as a pure
// core around go.etcd.io/raft.
//
// It adds three things to the library. A boot rule (boot.go) keeps the group safe
// whichever members return on old or empty disks, and founds it anew (found.go) when
// most have. An election (election.go)
// replaces the library's random time-out: the members agree beforehand on who
// stands next, so a dead leader is replaced in little more than a round trip.
// And followers count each other's copies (learn.go), so each site knows of a
// commit about as soon as the leader does.
//
// The caller feeds a Node with Step, Tick, Suspect and Propose, and then calls
// Flush, which does what is owed to the disk, the peers and the Machine. It waits for no sync (sync.go).
package consensus

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	quorum = cell.Quorum
	// statusEvery paces status messages, and the leader's heartbeats.
	statusEvery = 50 * time.Millisecond
	// quorumHeartbeats is the library's CheckQuorum window, which backs up our own.
	quorumHeartbeats = 20

	maxAppendBytes      = 256 << 10
	maxInflightAppends  = 64
	maxUncommittedBytes = 1 << 20
)

// Machine is the state that the members agree on.
type Machine interface {
	// Apply takes committed entries, in order.
	Apply(entries [][]byte) error
	// Doubt comes between the entries of one history and the next. It says that
	// those so far may be a backup's, and that later ones may have been lost.
	Doubt()
	// Snapshot encodes the state, and Restore replaces it with such an encoding.
	Snapshot() []byte
	Restore(snapshot []byte) error
}

// Config joins a Node to its surroundings.
type Config struct {
	ID cell.NodeID
	// Rand must be seeded anew for each process: the boot rule needs tokens
	// that no earlier life of this member has used.
	Rand *rand.Rand
	Disk Disk
	// Machine must be empty.
	Machine Machine
	Send    func(to cell.NodeID, m *msg.Consensus)
}

// Status is a member's place in the group.
type Status struct {
	// Booting says that the member waits for answers, and takes no part yet.
	Booting bool
	// Leader is zero if none is known.
	Leader cell.NodeID
	Term   uint64
	// Applied is the last entry given to the Machine.
	Applied uint64
	// Settled says that the Machine has all that earlier terms committed.
	Settled bool
	// History names the one that the member runs in.
	History uint64
}

// Node is a Raft member. It is not safe for concurrent use.
type Node struct {
	cfg Config
	log *raftLog
	// raft is nil while booting.
	raft *raft.RawNode
	// peers is indexed by member id. The node's own slot holds its own status.
	peers [cell.Members + 1]peer
	// token names this process's present set of promises; see boot.go.
	token uint64
	// left is the history that this process ran in before the present boot, or zero; see follow.go.
	left  uint64
	boot  boot
	watch watch

	fitness fitness

	applied position
	reads   reads
	// syncedAt is when the disk last finished a write, or had none.
	syncedAt time.Duration
	// failed is the first error of the disk or the Machine, or ErrStranded. It is final.
	failed error
}

// peer is what a member knows of another.
type peer struct {
	// token and nonce are the last ones seen.
	token, nonce uint64
	// alive says that a status came lately, at heard, and no suspicion since.
	alive  bool
	heard  time.Duration
	status status
	// history is that of the status. Until outsideUntil the peer counts as booting, or as in another history.
	history      uint64
	outsideUntil time.Duration
	// entering is from its last hello.
	entering uint64
	// trip is the least recent round trip, or zero before the first.
	trip time.Duration
}

// reads numbers the calls of Confirm.
type reads struct {
	asked, confirmed uint64
	// waiting holds answers whose index is not applied yet.
	waiting []raft.ReadState
}

// New loads the disk and begins the boot rule.
func New(cfg Config) (*Node, error) {
	log, err := openLog(cfg.Disk)
	if err != nil {
		return nil, fmt.Errorf("load the Raft log: %w", err)
	}
	// A hello deposes the leader, so a member that cannot write its disk must fail before it says one.
	if err := log.rewrite(); err != nil {
		return nil, fmt.Errorf("save the Raft log: %w", err)
	}
	log, err = openLog(cfg.Disk) // This waits for the write.
	if err != nil {
		return nil, fmt.Errorf("save the Raft log: %w", err)
	}
	token, id := cfg.Rand.Uint64(), cfg.Rand.Uint64()
	return &Node{cfg: cfg, log: log, token: token, boot: boot{id: id, nonce: id}}, nil
}

// Status reports the member's place in the group.
func (n *Node) Status() Status {
	if n.raft == nil {
		return Status{Booting: true}
	}
	s := n.raft.BasicStatus()
	return Status{Leader: cell.NodeID(s.Lead), Term: s.GetTerm(), Applied: n.applied.index, Settled: n.applied.term == s.GetTerm(), History: n.log.lineage.history()}
}

// PastSeed reports whether the Machine has applied an entry of the present history. By then
// it has been told to Doubt, and no earlier history has a quorum.
func (n *Node) PastSeed() bool { return n.raft != nil && n.applied.index > n.log.lineage.latest().seed }

// Leading reports whether the member believes that it leads.
func (n *Node) Leading() bool { return n.Status().Leader == n.cfg.ID }

// Step takes a packet from a peer. It drops one that is malformed.
func (n *Node) Step(now time.Duration, from cell.NodeID, m *msg.Consensus) {
	p, err := decodePacket(m.Packet)
	if err != nil || from < 1 || from > cell.Members || from == n.cfg.ID || n.failed != nil || n.hung(now) {
		return
	}
	if n.raft != nil && p.kind != kindHello && p.history != n.log.lineage.history() {
		n.hearOtherHistory(now, from, p)
		return
	}
	n.noteToken(now, from, p.token)
	switch p.kind {
	case kindHello:
		n.answerHello(now, from, p.nonce, p.hello)
	case kindAnswer, kindExtent:
		n.takeAnswer(now, from, p)
	case kindOffer:
		n.takeOffer(now, p.nonce, p.offer)
	case kindStatus:
		n.hearStatus(now, from, p)
	case kindRaft:
		n.stepRaft(now, from, p)
	}
	if a := n.boot.answers[from]; a != nil {
		a.heard = now
	}
}

func (n *Node) stepRaft(now time.Duration, from cell.NodeID, p *packet) {
	// A message made for another token was made for promises that we may have lost.
	if n.raft == nil || p.toToken != n.token || p.raft.GetFrom() != uint64(from) {
		return
	}
	vote := n.raft.BasicStatus().HardState
	_ = n.raft.Step(p.raft) // It refuses only what no member sends.
	n.noteRaft(now, from, p.raft.GetType(), vote)
}

// Tick lets time pass. Call it about every 10 ms.
func (n *Node) Tick(now time.Duration) {
	switch {
	case n.failed != nil:
	case n.raft == nil:
		n.maybeSayHello(now)
		n.maybeEndBoot(now)
	case n.hung(now):
		if n.Status().Leader != 0 {
			n.rebuild(now)
		}
	default:
		n.watchPeers(now)
		n.maybeLeave(now)
	}
}

// Propose appends an entry, if this member leads and is not too far ahead of its
// followers. Even then the entry may never commit.
//
// A new leader may propose at once, and the entry then travels with its first
// message. But until Status is Settled the Machine may lack committed entries,
// so what is proposed must be conditional on the state that it was made for.
func (n *Node) Propose(entry []byte) bool {
	return n.Leading() && n.raft.Propose(entry) == nil
}

// Confirm starts a ReadIndex on the leader, and returns its ticket. Once
// Confirmed reaches the ticket, the Machine has every entry that was committed
// before this call. A ticket is lost with the leadership.
func (n *Node) Confirm() uint64 {
	n.reads.asked++
	if n.Leading() {
		// Followers may have learnt of commits that the leader has not. So the
		// read waits for the whole log, and its context says how far that is.
		ticket := binary.BigEndian.AppendUint64(nil, n.reads.asked)
		n.raft.ReadIndex(binary.BigEndian.AppendUint64(ticket, n.log.last().index))
	}
	return n.reads.asked
}

// Confirmed returns the highest confirmed ticket.
func (n *Node) Confirmed() uint64 { return n.reads.confirmed }

// Flush stores, sends and applies all that is due. After an error the Node does
// nothing more. Unless that is ErrStranded, the process must end.
func (n *Node) Flush(now time.Duration) error {
	if n.failed == nil {
		n.failed = n.hearDisk(now)
	}
	for n.failed == nil && n.raft != nil && n.raft.HasReady() {
		n.failed = n.handle(now, n.raft.Ready())
	}
	return n.failed
}

// handle does the work of one Ready. The library has set apart the messages that vouch for the disk.
func (n *Node) handle(now time.Duration, rd raft.Ready) error {
	if rd.SoftState != nil && n.Leading() {
		extendFirstAppends(rd)
	}
	var responses []*pb.Message
	for _, m := range rd.Messages {
		if raft.IsLocalMsgTarget(m.GetTo()) {
			responses = append(responses, m.GetResponses()...)
		} else {
			n.deliver(now, m)
		}
	}
	if !raft.IsEmptySnap(rd.Snapshot) {
		if err := n.restore(rd.Snapshot); err != nil {
			return err
		}
	}
	if err := n.apply(rd.CommittedEntries); err != nil {
		return fmt.Errorf("apply the Raft log: %w", err)
	}
	n.confirmReads(rd.ReadStates)
	if err := n.log.save(rd); err != nil {
		return fmt.Errorf("save the Raft log: %w", err)
	}
	for _, m := range responses {
		// A pre-vote binds nobody. The others only tell the library what it can read from the log in memory.
		if t := m.GetType(); t == pb.MsgPreVoteResp || t == pb.MsgStorageAppendResp || t == pb.MsgStorageApplyResp {
			n.deliver(now, m)
		} else {
			n.promise(now, m)
		}
	}
	for _, m := range rd.Messages {
		if m.GetType() == pb.MsgSnap {
			// If it is lost, the next probe is rejected and another is sent.
			n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		}
	}
	if err := n.log.maybeCompact(n.applied.index, n.cfg.Machine); err != nil {
		return fmt.Errorf("compact the Raft log: %w", err)
	}
	return n.hearDisk(now)
}

// extendFirstAppends adds a new leader's proposals to the messages that carry
// its empty entry. The library would hold them back until each follower had
// answered, which costs a round trip. Any stretch of the leader's log is a valid
// append, and the library accepts an answer that goes beyond what it sent.
func extendFirstAppends(rd raft.Ready) {
	for _, m := range rd.Messages {
		if m.GetType() == pb.MsgApp && len(rd.Entries) > 0 && rd.Entries[0].GetIndex() == m.GetIndex()+1 {
			m.Entries = rd.Entries
		}
	}
}

func (n *Node) apply(entries []*pb.Entry) error {
	var batch [][]byte
	for _, e := range entries {
		if n.log.lineage.begins(e.GetIndex()) {
			if err := n.cfg.Machine.Apply(batch); err != nil {
				return err
			}
			batch = nil
			n.cfg.Machine.Doubt()
		}
		n.applied = position{e.GetTerm(), e.GetIndex()}
		if len(e.GetData()) > 0 {
			batch = append(batch, e.GetData())
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return n.cfg.Machine.Apply(batch)
}

func (n *Node) confirmReads(answers []raft.ReadState) {
	r := &n.reads
	for _, answer := range answers {
		answer.Index = max(answer.Index, binary.BigEndian.Uint64(answer.RequestCtx[8:]))
		r.waiting = append(r.waiting, answer)
	}
	for len(r.waiting) > 0 && r.waiting[0].Index <= n.applied.index {
		r.confirmed = max(r.confirmed, binary.BigEndian.Uint64(r.waiting[0].RequestCtx))
		r.waiting = r.waiting[1:]
	}
}

func (n *Node) restore(s *pb.Snapshot) error {
	n.applied = position{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}
	if n.applied == origin {
		return nil
	}
	if err := n.cfg.Machine.Restore(s.GetData()); err != nil {
		return fmt.Errorf("restore the snapshot at entry %d: %w", n.applied.index, err)
	}
	return nil
}

// rebuild starts the library afresh from the log. As a crash would, that forgets
// leadership, every counted vote and ack, and whatever awaits a Flush.
func (n *Node) rebuild(now time.Duration) {
	n.raft, n.failed = raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.cfg.ID),
		Storage:                   n.log,
		Applied:                   n.applied.index,
		HeartbeatTick:             1,
		ElectionTick:              quorumHeartbeats,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		CheckQuorum:               true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    quiet{},
	})
	n.log.forgetPromises()
	n.loseLeader(now)
	n.watch.standAfter = now + retryEvery
}

func (n *Node) send(to cell.NodeID, p *packet) {
	p.token, p.toToken, p.history = n.token, n.peers[to].token, n.log.lineage.history()
	n.cfg.Send(to, &msg.Consensus{Packet: p.encode()})
}

// others yields the ids of the other members, in order.
func (n *Node) others(yield func(cell.NodeID) bool) {
	for id := cell.NodeID(1); id <= cell.Members; id++ {
		if id != n.cfg.ID && !yield(id) {
			return
		}
	}
}

// quiet drops the library's log lines and keeps its panics.
type quiet struct{}

func (quiet) Debug(...any)                   {}
func (quiet) Debugf(string, ...any)          {}
func (quiet) Info(...any)                    {}
func (quiet) Infof(string, ...any)           {}
func (quiet) Warning(...any)                 {}
func (quiet) Warningf(string, ...any)        {}
func (quiet) Error(...any)                   {}
func (quiet) Errorf(string, ...any)          {}
func (q quiet) Fatal(v ...any)               { q.Panic(v...) }
func (q quiet) Fatalf(form string, v ...any) { q.Panicf(form, v...) }
func (quiet) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (quiet) Panicf(form string, v ...any)   { panic(fmt.Sprintf(form, v...)) }
