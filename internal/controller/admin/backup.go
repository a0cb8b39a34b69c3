package admin

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// StaleBackup is the age at which a backup is a finding. A failover adds a few seconds to the usual one or two.
const StaleBackup = 30 * time.Second

// Backup describes the cluster's continuous backup.
type Backup struct {
	On bool `json:"on"`
	// Archive is the id of the archive at URL.
	URL           string  `json:"url"`
	Archive       string  `json:"archive"`
	RetainSeconds float64 `json:"retain_seconds"`
	// Keeper is the member that announces the cuts, and checks, packs and expires the archive.
	Keeper string `json:"keeper,omitempty"`
	// Since is when that setting was made.
	Since time.Time `json:"since,omitzero"`
	// Cut is the newest that can be restored, or zero. It holds every write that was acknowledged before Time.
	Cut  uint64    `json:"cut"`
	Time time.Time `json:"time,omitzero"`
	// Partial is set while a later cut holds all but the last writes of some cells.
	Partial *PartialCut `json:"partial,omitempty"`
	// AgeSeconds bounds the time whose writes it lacks. With no cut it counts from the start of the backup.
	AgeSeconds float64     `json:"age_seconds"`
	Clock      BackupClock `json:"clock,omitzero"`
	// Behind lists the cells that hold back the next cut, and WithoutSnapshot counts those in AwaitingSnapshot.
	Behind           []int `json:"cells_behind"`
	WithoutSnapshot  int   `json:"cells_without_snapshot"`
	AwaitingSnapshot []int `json:"cells_awaiting_snapshot,omitempty"`
	// Stubbed lists the cells of whose cold history the cut lacks a volume, since no place had it. It has only that volume's keys.
	Stubbed []int `json:"cells_lacking_history,omitempty"`
	// Undigested counts those whose snapshots have no digests, so that the keeper cannot tell whether they lack any.
	Undigested int `json:"cells_unchecked,omitempty"`
	// Audited says that the keeper has read all that a cut needs, as it does again and again.
	Audited bool `json:"audited"`
	// Checking says that it has been reading what the next cut needs for some seconds.
	Checking bool `json:"checking,omitempty"`
	// Throttled says that the storage has just asked the keeper to slow down.
	Throttled bool `json:"throttled,omitempty"`
	// Damage is the last missing or damaged object that was found within the retention, and since the backup was started.
	// Cuts from before DamagedAt may need it. Cut is zero until new snapshots have replaced it.
	Damage    string    `json:"damage,omitempty"`
	DamagedAt time.Time `json:"damaged_at,omitzero"`
	// Kept tells of the older cuts.
	Kept KeptCuts `json:"kept"`
	// Failures has the errors that nodes meet in the archive, and ExpiryFailure that of removing old objects.
	Failures      []string `json:"failures"`
	ExpiryFailure string   `json:"expiry_failure,omitempty"`
	// Pins names those of restores that kept history from the last expiry.
	Pins []string `json:"pins,omitempty"`
	// Delays has what holds up stores' uploads and is not known to be the archive's fault, such as their own load.
	Delays []string `json:"delays,omitempty"`
}

// PartialCut is one that only `restore --partial` takes. It has no write from after Time.
type PartialCut struct {
	Cut  uint64    `json:"cut"`
	Time time.Time `json:"time"`
	Lost []int     `json:"lost_cells"`
	// Absent lists those of them of which it has nothing.
	Absent []int `json:"absent_cells,omitempty"`
}

// BackupClock places a status, and its cut, on the monotonic clock of one run of a member.
type BackupClock struct {
	Run uint64        `json:"run,string"`
	Now time.Duration `json:"now_ns"`
	// CutHolds is a time before which the cut holds every write, or zero if the homes have vouched for none.
	CutHolds time.Duration `json:"cut_holds_ns"`
}

// CutWatch waits for a cut that holds every write from before its first look. The zero one is ready.
type CutWatch struct{ first BackupClock }

// Holds takes the next status, and reports whether its cut is such a one. With another member's, it begins again.
func (w *CutWatch) Holds(b *Backup) bool {
	if b.Clock.Run != w.first.Run {
		w.first = b.Clock
	}
	return b.Clock.CutHolds > w.first.Now
}

// Stale reports whether a backup that is on has no recent cut that can be restored.
func (b *Backup) Stale() bool {
	return b.On && (b.AgeSeconds >= StaleBackup.Seconds() || b.Cut == 0 && b.Damage != "")
}

// Damaged reports whether any cut within the retention is known, or feared, to be lost.
func (b *Backup) Damaged() bool { return b.Damage != "" || b.Kept.Loss() != "" }

// BackupDelay says what keeps the next cut from the archive, or is empty.
func (s *Status) BackupDelay() string {
	b := s.Backup
	switch {
	case s.Leader == "":
		return "the controller has no leader, which holds back every cut"
	case len(b.Failures) > 0:
		return fmt.Sprintf("%d nodes cannot use the archive, such as %s", len(b.Failures), b.Failures[0])
	case b.Throttled && (b.Cut == 0 || b.Stale() || len(b.Delays) > 0):
		return "the storage asks for fewer calls, so the backup goes slowly"
	case len(b.Delays) > 0:
		return fmt.Sprintf("the uploads of %d stores are held up, such as %s", len(b.Delays), b.Delays[0])
	}
	for _, id := range b.Behind {
		if c := s.Cells[id]; c.Closed {
			return fmt.Sprintf("cell %d takes no writes, which holds back every cut: %s", id, c.Reason)
		}
	}
	switch {
	case len(b.AwaitingSnapshot) > 0:
		id := b.AwaitingSnapshot[0]
		return fmt.Sprintf("%d cells await a snapshot, such as cell %d on %s, and any one holds back every cut", b.WithoutSnapshot, id, s.Cells[id].HomeStore)
	case len(b.Behind) > 0:
		return fmt.Sprintf("%d cells are behind, such as cell %d on %s, and any one holds back every cut", len(b.Behind), b.Behind[0], s.Cells[b.Behind[0]].HomeStore)
	case b.Checking:
		return "the keeper is reading what the stores have uploaded for the next cut"
	case b.On && !b.Audited && s.FromLeader():
		return "the keeper has yet to check the archive"
	}
	return ""
}

// Restoring reports whether a restore has closed any cell.
func (s *Status) Restoring() bool {
	return slices.ContainsFunc(s.Cells, func(c Cell) bool { return c.Restoring })
}

// backupOff takes only a leader's word, since a member that has restarted may know of no backup. Before a founding or
// during a restore none can be started.
func backupOff(s *Status) string {
	if s.BackupOptional || s.Backup != nil && s.Backup.On || !s.FromLeader() || s.Incarnation.None || s.Restoring() {
		return ""
	}
	return "the cluster is not being backed up: run `cellgate backup start`, or put `backup: none` in the file of sites"
}

func backupStale(s *Status) string {
	b := s.Backup
	if b == nil || !b.Stale() {
		return ""
	}
	detail := fmt.Sprintf("the backup lacks the last %v of writes", time.Duration(b.AgeSeconds)*time.Second)
	if b.Cut == 0 {
		detail = "the backup has no cut that is known to be restorable"
	}
	if why := s.BackupDelay(); why != "" {
		detail += ": " + why
	}
	return detail
}

func backupDamaged(s *Status) string {
	if s.Backup == nil || !s.Backup.Damaged() {
		return ""
	}
	if loss := s.Backup.Kept.Loss(); loss != "" {
		return "in the backup, " + loss
	}
	return fmt.Sprintf("some of the backup's cuts from before %s cannot be restored: %s", s.Backup.DamagedAt.Format(time.RFC3339), s.Backup.Damage)
}

func backupIncomplete(s *Status) string {
	if s.Backup == nil || len(s.Backup.Stubbed) == 0 {
		return ""
	}
	return fmt.Sprintf("the backup lacks cold history of the cells %v, which no place has: it takes that up once it is put back", s.Backup.Stubbed)
}

func backupUnexpired(s *Status) string {
	if s.Backup == nil || s.Backup.ExpiryFailure == "" {
		return ""
	}
	return "old objects cannot be removed from the backup's archive: " + s.Backup.ExpiryFailure
}

// RestoreAnswer is a store's reply to a step of a restore, in the encoding of package msg.
type RestoreAnswer struct {
	Reply []byte `json:"reply"`
}

// Restore has a member pass an encoded msg.Restore to a store, and returns the encoded msg.Reply.
func (c *Client) Restore(ctx context.Context, member, store string, step []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, RestoreTimeout+askTimeout)
	defer cancel()
	var answer RestoreAnswer
	err := c.send(ctx, member, http.MethodPost, "/v1/stores/"+url.PathEscape(store)+"/restore", bytes.NewReader(step), &answer)
	return answer.Reply, err
}

// RestoreTimeout is how long a member waits for a store to answer a step of a restore.
const RestoreTimeout = 10 * time.Second
