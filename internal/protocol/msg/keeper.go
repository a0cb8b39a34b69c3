package msg

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// BackupGossip goes from each member to the others several times a second, while the backup is on. It is of version 2.
type BackupGossip struct {
	Archive, URL string
	// Probe is the sender's, and Seq rises with each message of its run.
	Probe Probe
	Seq   uint64
	// Able says that the sender can use the archive, and hears a leader.
	Able bool
	// These are whom it takes to lead, and to keep the backup. Only the leader's Keeper counts.
	Leader, Keeper cell.NodeID
	// These say that an operator has started the backup here with a retention, in a history of the members' log.
	StartedRetain time.Duration
	StartedIn     uint64
	// Only a keeper gives News, and Findings, which is JSON for the status.
	News     BackupNews
	Findings []byte
}

// BackupConfirm is the keeper's question to the leader, or the answer. It is of version 2.
type BackupConfirm struct {
	ID      uint64
	Answers bool
	// The rest is the setting and the history of the members' log, and for each cell the epoch of its pair's marker.
	// An answer with no Terms is a refusal.
	On           bool
	Archive, URL string
	Retain       time.Duration
	History      uint64
	Terms        []cell.Epoch
}

func (*BackupGossip) kind() kind  { return kindBackupGossip }
func (*BackupConfirm) kind() kind { return kindBackupConfirm }

func (m *BackupGossip) code(c *codec.Coder) {
	codec.String(c, &m.Archive)
	codec.String(c, &m.URL)
	codeProbe(c, &m.Probe)
	codec.Uint(c, &m.Seq)
	codec.Bool(c, &m.Able)
	codec.Uint(c, &m.Leader)
	codec.Uint(c, &m.Keeper)
	codec.Int(c, &m.StartedRetain)
	codec.Uint(c, &m.StartedIn)
	m.News.code(c)
	codec.Bytes(c, &m.Findings)
}

func (m *BackupConfirm) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Bool(c, &m.Answers)
	codec.Bool(c, &m.On)
	codec.String(c, &m.Archive)
	codec.String(c, &m.URL)
	codec.Int(c, &m.Retain)
	codec.Uint(c, &m.History)
	codec.Slice(c, &m.Terms, cell.Count, codec.Uint)
}
