package soak

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

const (
	// watchEvery is short beside the time for which members keep an event.
	watchEvery = 5 * time.Second
	// maxGrowth is how much more the last quarter of a soak may use than the second. The first fills caches and logs.
	maxGrowth = 1.25
	// leastSamples in each quarter make its median mean something.
	leastSamples = 24
)

var (
	roles     = [...]cell.Role{cell.RoleStore, cell.RoleController, cell.RoleGateway}
	resources = [...]string{"memory, MiB", "open files", "log, MiB"}
	// noise is a growth of each resource that is too small to count.
	noise = usage{8, 8, 8}
)

// usage has a figure for each of the resources.
type usage [len(resources)]float64

// sample has, for each of the roles, the most that any of its nodes uses.
type sample [len(roles)]usage

// watcher follows the controller's events, and what the nodes use.
type watcher struct {
	events  []admin.Event
	samples []sample
}

func (w *watcher) watch(ctx context.Context, s *soak) error {
	for at := time.Duration(0); at < s.Duration; {
		at = min(at+watchEvery, s.Duration)
		if err := s.sleepUntil(ctx, at); err != nil {
			return err
		}
		var after uint64
		if len(w.events) > 0 {
			after = w.events[len(w.events)-1].Seq
		}
		events, _ := s.Admin.Events(ctx, after) // Those that a fault hides now are there next time.
		w.events, w.samples = append(w.events, events...), append(w.samples, s.sample())
	}
	return nil
}

func (s *soak) sample() (most sample) {
	for _, n := range s.Info.Nodes {
		if role := slices.Index(roles[:], n.Role); role >= 0 {
			for i, used := range usageOf(n, s.Lab.Machine().PID(n.Name)) {
				most[role][i] = max(most[role][i], used)
			}
		}
	}
	return most
}

// usageOf takes a node that is down, or a system without /proc, to use no memory or files.
func usageOf(n lab.Node, pid int) usage {
	const mib = 1 << 20
	process, _ := procfs.NewProc(pid)
	stat, _ := process.Stat()
	files, _ := process.FileDescriptorsLen()
	log := n.DataDir // A member keeps nothing else.
	if n.Role == cell.RoleStore {
		log = filepath.Join(n.DataDir, "log")
	}
	return usage{float64(stat.ResidentMemory()) / mib, float64(files), float64(bytesIn(log)) / mib}
}

// bytesIn leaves out files that go while it looks.
func bytesIn(dir string) (total int64) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil //nolint:nilerr // The walk goes on.
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// printedBytes is the size of all that the nodes have logged as text.
func (s *soak) printedBytes() int64 { return bytesIn(filepath.Dir(s.Info.Nodes[0].Log)) }

// Level is how one role's use of one resource went.
type Level struct {
	Role     cell.Role `json:"role"`
	Resource string    `json:"resource"`
	// Quarters has the median, in each quarter of the soak, of the most that any node used.
	Quarters [4]float64 `json:"quarters"`
	Grew     bool       `json:"grew"`
}

// levels returns none for a soak that is too short to tell.
func levels(samples []sample) (all []Level) {
	quarter := len(samples) / 4
	if quarter < leastSamples {
		return nil
	}
	for role := range roles {
		for resource := range resources {
			l := Level{Role: roles[role], Resource: resources[resource]}
			for q := range l.Quarters {
				var used []float64
				for _, s := range samples[q*quarter:][:quarter] {
					used = append(used, s[role][resource])
				}
				slices.Sort(used)
				l.Quarters[q] = used[quarter/2]
			}
			l.Grew = l.Quarters[3] > l.Quarters[1]*maxGrowth+noise[resource]
			if l.Quarters != [4]float64{} {
				all = append(all, l)
			}
		}
	}
	return all
}

// moves returns each cell's moves, in order.
func (w *watcher) moves(began time.Time) (moves [cell.Count][]move) {
	for _, e := range w.events {
		if e.Cell != nil {
			moves[*e.Cell] = append(moves[*e.Cell], move{e.Time.Sub(began), e.State, e.Cause})
		}
	}
	return moves
}
