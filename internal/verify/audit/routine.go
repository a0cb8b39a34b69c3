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
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

// A routine run reads a copy's hot state, and the segments that no run has read here before.

// SegmentedView is a View whose append-only rows are in segments, or cold. Its methods are those of a state.View.
type SegmentedView interface {
	View
	Seals(key []byte) bool
	Segments() []*segment.Segment
	AuditHot(visit func(key, value []byte), rest func() error) error
	CheckHotFiles(rest func() error) error
	CheckSegment(g *segment.Segment, visit func(key, value []byte), rest func() error) error
	CheckIndexes(rest func() error) error
	AuditVolumes(rest func() error) error
	Periods() []state.Period
	ColdPeriods() int
	Floor() segment.Name
	Boundaries() (ends, later []state.Boundary)
	ScanBetween(after, through state.Boundary, from, to []byte, visit func(key, value []byte) bool) error
	kv.Tiered
}

// memo is what earlier runs have read of a cell on this store. It names rows by their digests, so it
// stays true whatever becomes of the copy. One that is lost or damaged costs only time, and so is not synced.
type memo struct {
	Read        []segment.Name
	Checkpoints []checkpoint
}

// checkpoint is the application's, of all the append-only rows up to a boundary.
type checkpoint struct {
	state.Boundary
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
	// summarized counts the periods that a checkpoint has stood in for. summarize sets it.
	summarized int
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

// digest hashes the hot rows. The others count by the sum of their hashes, which the names of the segments and the volumes give.
func (r *routine) digest() (Finding, error) {
	sealed := r.view.Floor().Digest + segment.Total(r.names())
	for key, value := range r.changes {
		if r.view.Seals([]byte(key)) {
			old, err := r.view.GetRecent([]byte(key))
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
	ends, later := r.view.Boundaries()
	r.Checkpoints = slices.DeleteFunc(r.Checkpoints, func(c checkpoint) bool {
		return !slices.Contains(ends, c.Boundary) && !slices.Contains(later, c.Boundary)
	})
	var last checkpoint
	if len(r.Checkpoints) > 0 {
		last = r.Checkpoints[len(r.Checkpoints)-1]
	}
	first, grid := last, segment.GridOf(r.id)
	for _, stop := range r.stops(ends, later, last.Boundary) {
		data, err := rules.Checkpoint(r.id, last.Data, r.between(last.Boundary, stop, r.hotChanges()))
		if err != nil {
			return nil, err
		} else if data == nil && last.Periods < r.view.ColdPeriods() {
			break // Each later one would read the same cold rows again.
		} else if data != nil {
			last = checkpoint{stop, data}
			// An earlier one is of use only if it may outlast this.
			r.Checkpoints = append(slices.DeleteFunc(r.Checkpoints, func(c checkpoint) bool {
				return slices.Contains(ends, stop) || slices.Contains(later[1:], c.Boundary) && grid.Rank(c.To) < grid.Rank(stop.To)
			}), last)
		}
	}
	all := state.Boundary{Name: segment.Name{To: r.view.Applied().Position}, Periods: len(r.view.Periods())}
	summary, err := rules.SummarizeSince(r.id, last.Data, r.between(last.Boundary, all, r.changes))
	if summary == nil && err == nil {
		r.Checkpoints = nil
	} else {
		r.summarized = first.Periods
	}
	return summary, err
}

// stops picks the boundaries after one at which checkpoints will last. With one at the end of each period, made
// before that goes cold, no routine run reads a place. Otherwise all the cold rows that are new make one stretch.
func (r *routine) stops(ends, later []state.Boundary, after state.Boundary) (stops []state.Boundary) {
	for _, end := range ends {
		if end.Periods > after.Periods && (end.Periods == r.view.ColdPeriods() || end.Periods == len(r.view.Periods())) {
			stops = append(stops, end)
		}
	}
	var prefixes []segment.Name
	for _, b := range later {
		prefixes = append(prefixes, b.Name)
	}
	for _, n := range segment.GridOf(r.id).Lasting(prefixes, after.To) {
		stops = append(stops, later[slices.Index(prefixes, n)])
	}
	return stops
}

// between returns the state, with only some of its append-only rows to be seen by scans.
func (r *routine) between(after, through state.Boundary, changes map[string]string) kv.Reader {
	return tiered{paced{&rolled{narrowed{r.view, after, through}, changes}, r.pace}, &rolled{recent{r.view}, changes}}
}

type narrowed struct {
	SegmentedView
	after, through state.Boundary
}

func (v narrowed) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.ScanBetween(v.after, v.through, from, to, visit)
}

// tiered is a kv.Tiered.
type tiered struct {
	kv.Reader
	recent kv.Reader
}

func (t tiered) GetRecent(key []byte) ([]byte, error) { return t.recent.Get(key) }

type recent struct{ SegmentedView }

func (v recent) Get(key []byte) ([]byte, error) { return v.GetRecent(key) }
