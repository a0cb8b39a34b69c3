package msg

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// BackupOrder announces a cut. The backup's keeper sends it to the members, and each member to
// every store. None is sent in a cluster that has no backup.
type BackupOrder struct {
	// Archive is the id of the archive at URL. An empty URL stops the backup.
	Archive, URL string
	Cut          uint64
	// Heads has one for each cell that the store is home to. Its Seq is zero if the archive has none.
	Heads []Head
	// Spoilt names those of their snapshots from which no restore can go on. The cells need new ones.
	Spoilt []string
	// News is for the members, before version 2. They then have it from a BackupGossip.
	News BackupNews
	// Probes has the keeper's, the leader's, and that of the member which passes the order on.
	Probes []Probe
}

// Probe is a reading of a member's monotonic clock. A report that repeats it was made later.
type Probe struct {
	// Run is drawn at random when the clock starts from zero.
	Run uint64
	At  time.Duration
}

// MaxProbes leaves room for two runs of each member.
const MaxProbes = 2 * cell.Members

// BackupNews is what the keeper has found in the archive.
type BackupNews struct {
	// Cut is the newest that can be restored, or zero. It holds the writes from before UnixMicro.
	Cut       uint64
	UnixMicro int64
	// Damage is the last fault that spoilt a cut, and DamagedUnixMicro is when it was found.
	Damage           string
	DamagedUnixMicro int64
}

// BackupReport tells every member what a store has put in the archive.
type BackupReport struct {
	Archive string
	// Cut is the highest that the store knows of.
	Cut   uint64
	Heads []Head
	// Failure is the error that the archive gave the store's last upload. Delay is what else holds one up.
	Failure, Delay string
	// URL is the place, since a copy of an archive has its id.
	URL string
	// Standstills has one for each of those heads whose cell marks no cuts.
	Standstills []Standstill
	// Whole lists the cells whose heads have every write that was acknowledged before the store heard Probes.
	Probes []Probe
	Whole  []cell.ID
	// HeldUp says that the store's log does not get into the archive.
	HeldUp bool
}

// Standstill is a home's word that takes the place of a mark. The cell has applied nothing
// above Last, and all that this home sends from now on carries Cut or a higher number.
type Standstill struct {
	Cell cell.ID
	// Origin is that of the cell's replica.Meta.
	Last, Origin cell.Mark
	Cut          uint64
	UnixMicro    int64
}

// BackupRelay is a store's report from a member to the keeper and the leader, which may not hear that store.
type BackupRelay struct {
	Store  cell.NodeID
	Report BackupReport
}

// Head is the end of a cell's unbroken log in the archive.
type Head struct {
	Cell cell.ID
	// Seq rises with each change of the head, whichever store makes it.
	Seq uint64
	// The log holds the entries above Start through Last. Bundle is the object that
	// has the last of them, and names the one before it.
	Start, Last cell.Mark
	Bundle      string
	// Cut is the latest that is marked in those entries, and UnixMicro is when.
	Cut       uint64
	UnixMicro int64
	// Snapshots has the latest one or two, oldest first.
	Snapshots []Snapshot
	// LogBytes has been archived since the latest snapshot.
	LogBytes uint64
	// Digest is the total of the state's digests at Last, or zero if that is not known.
	Digest uint64
	// Generation rises when a home finds that the log is of another history than its own.
	Generation uint64
	// Forced is the epoch of the cell's latest force, as the store knew it once it had applied Last. It is zero before the cluster's version 2.
	Forced cell.Epoch
	// Origin is that of the cell's replica.Meta.
	Origin cell.Mark
}

// Snapshot describes a cell's whole state in the archive.
type Snapshot struct {
	// Name is the folder of its Parts, which hold Keys keys, and of the list of its Segments, if it has
	// any. Those that are not volumes have Bytes bytes before compression.
	Name                         string
	Parts, Keys, Segments, Bytes uint64
	// Applied is its last entry, and Cut the latest marked by then.
	Applied cell.Mark
	Cut     uint64
	// Seq is beneath that of every bundle with later entries.
	Seq       uint64
	UnixMicro int64
	// LostAfter is that of the cell's replica.Meta. Only a restore changes it, and the log then begins again.
	LostAfter int64
	// Digested is false if an earlier release took the snapshot, or passed it on. The rest is then unknown.
	Digested bool
	// SealedDigest is the sum of the log's digests of the tables that are in segments. Its Segments must add up to that.
	SealedDigest uint64
	// Stubs counts the volumes of cold history that could not be read, and of which it has only the keys.
	Stubs uint64
}

// RestoreStep is what a Restore asks of a cell.
type RestoreStep uint8

// The steps. Each may be repeated, and does nothing out of its turn.
const (
	// RestoreLook changes nothing.
	RestoreLook RestoreStep = iota
	// RestoreClose closes an empty cell to callers, or wipes some of another restore's work.
	RestoreClose
	// RestoreLoad applies Changes, if Loaded changes have been applied so far. They are the application's rows, or else inherited periods.
	RestoreLoad
	// RestoreOpen opens a cell that has had Loaded changes, to go on above Origin.
	RestoreOpen
	// RestoreAsk is for any store, which answers with an Inherited. Changes may be an encoded cold.Volume, which it then tries to read.
	RestoreAsk
)

// Inherited is the Body of the Reply to a RestoreAsk.
type Inherited struct {
	// Indexed counts, for each cell, the volumes that the store's copy has adopted.
	Indexed [cell.Count]int
	// Failure is why it could not read the volume, or without one, why a copy cannot adopt its next.
	Failure string
}

func (m *Inherited) code(c *codec.Coder) {
	for i := range m.Indexed {
		codec.Int(c, &m.Indexed[i])
	}
	codec.String(c, &m.Failure)
}

// Encode returns a Reply's Body.
func (m *Inherited) Encode() []byte {
	c := codec.WireWriter(nil)
	m.code(&c)
	return c.Buffer()
}

// Decode undoes Encode.
func (m *Inherited) Decode(body []byte) error {
	c := codec.WireReader(body)
	m.code(&c)
	return c.Done()
}

// Restore is one step of filling a cell from an archive, from a member to the home.
// A Reply answers it, with the cell's replica.Meta.
type Restore struct {
	ID    uint64
	Cell  cell.ID
	Epoch cell.Epoch
	Step  RestoreStep
	// Source names the archive and the cut.
	Source  string
	Loaded  uint64
	Changes []byte
	Origin  cell.Mark
	// ForcedBranch, in a RestoreOpen of a cell that had been forced, names the branch of its events since then.
	ForcedBranch uint32
	// LostAfter, unless zero in a RestoreOpen, is a time in Unix microseconds after which the cell lacks entries of which others may have heard.
	LostAfter int64
}

func (*BackupOrder) kind() kind  { return kindBackupOrder }
func (*BackupReport) kind() kind { return kindBackupReport }
func (*BackupRelay) kind() kind  { return kindBackupRelay }
func (*Restore) kind() kind      { return kindRestore }

func (m *BackupOrder) code(c *codec.Coder) {
	codec.String(c, &m.Archive)
	codec.String(c, &m.URL)
	codec.Uint(c, &m.Cut)
	codec.Slice(c, &m.Heads, cell.Count, CodeHead)
	codec.Slice(c, &m.Spoilt, 2*cell.Count, codec.String)
	m.News.code(c)
	codec.Slice(c, &m.Probes, MaxProbes, codeProbe)
}

func (n *BackupNews) code(c *codec.Coder) {
	codec.Uint(c, &n.Cut)
	codec.Int(c, &n.UnixMicro)
	codec.String(c, &n.Damage)
	codec.Int(c, &n.DamagedUnixMicro)
}

func codeProbe(c *codec.Coder, p *Probe) {
	codec.Uint(c, &p.Run)
	codec.Int(c, &p.At)
}

func (m *BackupReport) code(c *codec.Coder) {
	codec.String(c, &m.Archive)
	codec.Uint(c, &m.Cut)
	codec.Slice(c, &m.Heads, cell.Count, CodeHead)
	codec.String(c, &m.Failure)
	codec.String(c, &m.URL)
	codec.Slice(c, &m.Standstills, cell.Count, CodeStandstill)
	codec.Slice(c, &m.Probes, MaxProbes, codeProbe)
	codec.Slice(c, &m.Whole, cell.Count, codec.Uint)
	codec.String(c, &m.Delay)
	codec.Bool(c, &m.HeldUp)
}

// CodeStandstill gives the layout of a Standstill, which archives hold too.
func CodeStandstill(c *codec.Coder, s *Standstill) {
	codec.Uint(c, &s.Cell)
	cell.CodeMark(c, &s.Last)
	cell.CodeMark(c, &s.Origin)
	codec.Uint(c, &s.Cut)
	codec.Int(c, &s.UnixMicro)
}

func (m *BackupRelay) code(c *codec.Coder) {
	codec.Uint(c, &m.Store)
	m.Report.code(c)
}

// CodeHead gives the layout of a Head, which archives hold too.
func CodeHead(c *codec.Coder, h *Head) {
	codec.Uint(c, &h.Cell)
	codec.Uint(c, &h.Seq)
	cell.CodeMark(c, &h.Start)
	cell.CodeMark(c, &h.Last)
	codec.String(c, &h.Bundle)
	codec.Uint(c, &h.Cut)
	codec.Int(c, &h.UnixMicro)
	codec.Slice(c, &h.Snapshots, 2, codeSnapshot)
	codec.Uint(c, &h.LogBytes)
	codec.Uint(c, &h.Digest)
	codec.Uint(c, &h.Generation)
	codec.Uint(c, &h.Forced)
	cell.CodeMark(c, &h.Origin)
}

func codeSnapshot(c *codec.Coder, s *Snapshot) {
	codec.String(c, &s.Name)
	codec.Uint(c, &s.Parts)
	codec.Uint(c, &s.Keys)
	codec.Uint(c, &s.Bytes)
	cell.CodeMark(c, &s.Applied)
	codec.Uint(c, &s.Cut)
	codec.Uint(c, &s.Seq)
	codec.Int(c, &s.UnixMicro)
	codec.Uint(c, &s.Segments)
	codec.Int(c, &s.LostAfter)
	codec.Bool(c, &s.Digested)
	codec.Uint(c, &s.SealedDigest)
	codec.Uint(c, &s.Stubs)
}

func (m *Restore) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.Step)
	codec.String(c, &m.Source)
	codec.Uint(c, &m.Loaded)
	codec.Bytes(c, &m.Changes)
	cell.CodeMark(c, &m.Origin)
	codec.Uint(c, &m.ForcedBranch)
	codec.Int(c, &m.LostAfter)
}
