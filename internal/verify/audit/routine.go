package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// A routine run reads a copy's hot state, and the segments that no run has read here before.

// SegmentedView is a View whose append-only rows are in segments. Its methods are those of a state.View.
type SegmentedView interface {
	View
	Seals(key []byte) bool
	Segments() []*segment.Segment
	AuditHot(visit func(key, value []byte), rest func() error) error
	CheckHotFiles(rest func() error) error
	CheckSegment(g *segment.Segment, visit func(key, value []byte), rest func() error) error
	ScanBetween(after, through cell.Position, from, to []byte, visit func(key, value []byte) bool) error
}

// memo is what earlier runs have read of a cell on this store. It names rows by their digests, so it
// stays true whatever becomes of the copy. One that is lost or damaged costs only time, and so is not synced.
type memo struct {
	Read        []segment.Name
	Checkpoints []checkpoint
}

// checkpoint is the application's, of all the segments through a position.
type checkpoint struct {
	segment.Name
	Data []byte
}

func memoPath(dir string, id cell.ID) string { return filepath.Join(dir, fmt.Sprintf("%03d", id)) }

func loadMemo(path string) (m memo) {
	data, _ := os.ReadFile(path)
	if n := len(data) - sha256.Size; n < 0 || sha256.Sum256(data[:n]) != [sha256.Size]byte(data[n:]) || json.Unmarshal(data[:n], &m) != nil {
		return memo{}
	}
	return m
}

func (m *memo) save(path string) {
	data, _ := json.Marshal(m) // No field can fail.
	sum := sha256.Sum256(data)
	_ = os.MkdirAll(filepath.Dir(path), 0o700)
	_ = os.WriteFile(path, append(data, sum[:]...), 0o600)
}

// routine is such a reading of a subject.
type routine struct {
	*subject
	view SegmentedView
	pace *pacer
	memo
	// replaces says that the subject's changes replace a row of a segment. digest sets it.
	replaces bool
}

func (r *routine) names() (names []segment.Name) {
	for _, g := range r.view.Segments() {
		names = append(names, g.Name)
	}
	return names
}

// hotChanges returns those of the subject's changes that are not for segments.
func (r *routine) hotChanges() map[string]string {
	hot := maps.Clone(r.changes)
	maps.DeleteFunc(hot, func(key, _ string) bool { return r.view.Seals([]byte(key)) })
	return hot
}

// digest hashes the hot rows. The others count by the sum of their hashes, which the segments' names give.
func (r *routine) digest() (Finding, error) {
	sealed := segment.Total(r.names())
	for key, value := range r.changes {
		if r.view.Seals([]byte(key)) {
			old, err := r.view.Get([]byte(key))
			if err := cmp.Or(err, r.pace.pause()); err != nil {
				return Finding{}, err
			}
			sealed += integrity.Hash([]byte(key), []byte(value)) - integrity.Hash([]byte(key), old)
			r.replaces = r.replaces || len(old) > 0
		}
	}
	f, err := digest(paced{&rolled{audited{r.view, r.view.AuditHot}, r.hotChanges()}, r.pace}, binary.LittleEndian.AppendUint64(nil, sealed))
	f.Sum += sealed
	for table := kv.FirstKeyByte; table <= integrity.LastTable; table++ {
		if key := []byte{byte(table)}; r.view.Seals(key) {
			f.Sealed += hex.EncodeToString(key)
		}
	}
	return f, err
}

// checkFiles adds the rows of the new segments to those that a finding counts.
func (r *routine) checkFiles(f *Finding) error {
	read := map[segment.Name]bool{}
	for _, same := range segment.Match(r.names(), r.Read) {
		for _, n := range same.Wanted {
			read[n] = true
		}
	}
	err := r.view.CheckHotFiles(r.pace.pause)
	for _, g := range r.view.Segments() {
		if read[g.Name] {
			f.Unread += g.Size()
		} else if err == nil {
			err = r.view.CheckSegment(g, f.count, r.pace.pause)
		}
	}
	if err == nil {
		r.Read = r.names()
	}
	return err
}

func (r *routine) summarize(rules *cellgate.Audit) ([]byte, error) {
	if rules.Checkpoint == nil || rules.SummarizeSince == nil || r.replaces {
		return nil, nil
	}
	prefixes := r.finalPrefixes()
	r.Checkpoints = slices.DeleteFunc(r.Checkpoints, func(c checkpoint) bool { return !slices.Contains(prefixes, c.Name) })
	var last checkpoint
	if len(r.Checkpoints) > 0 {
		last = r.Checkpoints[len(r.Checkpoints)-1]
	}
	grid := segment.GridOf(r.id)
	for _, stop := range grid.Lasting(prefixes, last.To) {
		data, err := rules.Checkpoint(r.id, last.Data, r.between(last.To, stop.To, r.hotChanges()))
		if err != nil {
			return nil, err
		} else if data != nil {
			last = checkpoint{stop, data}
			// An earlier one is of use only if it may outlast this.
			r.Checkpoints = append(slices.DeleteFunc(r.Checkpoints, func(c checkpoint) bool {
				return c.Name != prefixes[0] && grid.Rank(c.To) < grid.Rank(stop.To)
			}), last)
		}
	}
	summary, err := rules.SummarizeSince(r.id, last.Data, r.between(last.To, r.view.Applied().Position, r.changes))
	if summary == nil && err == nil {
		r.Checkpoints = nil
	}
	return summary, err
}

// finalPrefixes returns those of whose rows no later segment replaces any. A checkpoint of another would count rows that have gone.
func (r *routine) finalPrefixes() []segment.Name {
	prefixes := segment.Prefixes(r.names())
	for _, g := range r.view.Segments() {
		if g.Replaces() {
			prefixes = slices.DeleteFunc(prefixes, func(n segment.Name) bool { return n.To < g.To })
		}
	}
	return prefixes
}

// between returns the state, with only some of its segments to be seen by scans.
func (r *routine) between(after, through cell.Position, changes map[string]string) kv.Reader {
	return paced{&rolled{narrowed{r.view, after, through}, changes}, r.pace}
}

type narrowed struct {
	SegmentedView
	after, through cell.Position
}

func (v narrowed) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.ScanBetween(v.after, v.through, from, to, visit)
}
