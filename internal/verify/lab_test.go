package verify_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/verify"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/importer"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var history = wallet.SeedSpec{Users: 2000, Entries: 4000}

// planted is a history with one bit changed in the first balance of some cells. Each cell has its keying already,
// since the entry that wrote one would show an odd copy its fault before verify could.
type planted struct {
	wallet.SeedSpec
	cells []cell.ID
}

type putRecord = func(key, value []byte, unixMicro int64) error

func (p planted) Records(regions cell.Regions, cells []cell.ID) (func(cell.ID, int64, int64, int, putRecord) error, error) {
	records, err := p.SeedSpec.Records(regions, cells)
	return func(id cell.ID, after, through int64, earlier int, put putRecord) error {
		key, value := period.NewKeying([16]byte{1}, wallet.Schema).Row()
		if err := put(key, value, math.MaxInt64); err != nil {
			return err
		}
		flip := slices.Contains(p.cells, id)
		return records(id, after, through, earlier, func(key, value []byte, unixMicro int64) error {
			if flip {
				flip, value = false, append([]byte{value[0] ^ 2}, value[1:]...)
			}
			return put(key, value, unixMicro)
		})
	}, err
}

func run(t *testing.T, l *lab.Lab) *verify.Result {
	client := must(l.Admin())
	defer client.Close()
	return must(verify.Run(t.Context(), client, service.App, verify.Options{Share: 1}))
}

func TestPlantedFaultsAreFound(t *testing.T) {
	const oneCopy, everyCopy = 17, 200
	dir, options := labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true}
	if err := lab.Seed(t.Context(), dir, options, planted{history, []cell.ID{everyCopy}}, nil); err != nil {
		t.Fatal(err)
	}
	cfg := must(must(lab.Open(dir)).Config())
	odd, _ := cfg.Node(failover.Place(cfg.Topology())[oneCopy].Spare) // The pair would find their digests unequal first.
	if err := os.RemoveAll(odd.DataDir); err != nil {
		t.Fatal(err)
	}
	if err := lab.SeedStores(t.Context(), cfg, []config.Node{odd}, planted{history, []cell.ID{everyCopy, oneCopy}}, nil); err != nil {
		t.Fatal(err)
	}

	l := must(lab.Up(t.Context(), dir, options))
	client := must(l.Admin())
	defer client.Close()
	for id, want := range map[cell.ID]verify.Verdict{oneCopy: verify.Faulty, everyCopy: verify.Faulty, 0: verify.Sound} {
		if r := must(verify.Run(t.Context(), client, service.App, verify.Options{Share: 1, Only: &id})); r.Verdict != want || r.Copies != 3 || r.Exact {
			t.Errorf("cell %d alone: %+v", id, r)
		}
	}
	r := run(t, l)
	if r.Verdict != verify.Faulty || len(r.Differing) != 1 || r.Differing[0].Cell != oneCopy || r.Agreed != cell.Count-1 {
		t.Fatalf("got %+v", r)
	}
	copies := r.Differing[0].Copies
	rest := slices.DeleteFunc(slices.Clone(copies), func(c verify.Copy) bool { return c.Store == odd.Name })
	if len(rest) != 2 || rest[0].Digest != rest[1].Digest {
		t.Errorf("%s is not the odd one out of %+v", odd.Name, copies)
	}
	if !slices.ContainsFunc(r.Books.Problems, func(p string) bool { return strings.HasPrefix(p, fmt.Sprintf("cell %d:", everyCopy)) }) {
		t.Errorf("a balance that is wrong in every copy of cell %d gave only %q", everyCopy, r.Books.Problems)
	}
}

func TestCopiesAgreeUnderTrafficAndALostStoreIsNamed(t *testing.T) {
	l := labtest.Up(t, lab.Options{})
	if err := importer.OpenUsers(t.Context(), l, history.Users, nil); err != nil {
		t.Fatal(err)
	}
	traffic := must(load.Start(t.Context(), load.Options{Target: must(l.Info()).Target(), Dir: t.TempDir(), Users: history.Users, Rate: 300}))
	// A busy machine can leave the money only bounded, but never wrong.
	r := run(t, l)
	traffic.Stop()
	must(traffic.Wait())
	if r.Verdict == verify.Faulty || r.Agreed != cell.Count || r.Counted != cell.Count || r.Books.Figures.(wallet.Books).Entries <= int64(history.Users) {
		t.Errorf("under traffic: %+v", r)
	}

	if err := l.Kill("store-c1"); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if s, err := l.Status(t.Context()); err == nil && s.Serving() && s.Sites[2].Homes+s.Sites[2].Standbys == 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the store's cells have not moved")
		}
	}
	r = run(t, l)
	if r.Verdict != verify.Partial || r.Counted != cell.Count || !slices.ContainsFunc(r.Skipped, func(c verify.Copy) bool { return c.Store == "store-c1" }) {
		t.Errorf("with a store down: %+v", r)
	}
}

// The first run leaves every block in the store's cache, where the second would find it whole.
func TestDamageBeneathTheCacheIsFound(t *testing.T) {
	const id = 17
	dir, options := labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true}
	if err := lab.Seed(t.Context(), dir, options, history, nil); err != nil {
		t.Fatal(err)
	}
	l := must(lab.Up(t.Context(), dir, options))
	client, cfg := must(l.Admin()), must(l.Config())
	defer client.Close()
	only := verify.Options{Share: 1, Only: new(cell.ID(id))}
	if r := must(verify.Run(t.Context(), client, service.App, only)); r.Verdict != verify.Sound {
		t.Fatalf("before the damage: %+v", r)
	}
	store, _ := cfg.Node(failover.Place(cfg.Topology())[id].Standby)
	tables := must(filepath.Glob(filepath.Join(store.DataDir, "state", fmt.Sprintf("%03d-*", id), "*.sst")))
	var damaged []os.FileInfo
	for _, path := range tables {
		file, bit := must(os.OpenFile(path, os.O_RDWR, 0)), []byte{0}
		// A snapshot has hard links to the state's tables, and a second flip would mend one.
		if info := must(file.Stat()); !slices.ContainsFunc(damaged, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			must(file.ReadAt(bit, 10))
			must(file.WriteAt([]byte{bit[0] ^ 1}, 10))
			damaged = append(damaged, info)
		}
		file.Close()
	}
	r := must(verify.Run(t.Context(), client, service.App, only))
	unreadable := func(c verify.Copy) bool { return c.Store == store.Name && c.Unreadable != "" }
	if r.Verdict != verify.Faulty || len(r.Differing) != 1 || !slices.ContainsFunc(r.Differing[0].Copies, unreadable) {
		t.Errorf("after damage to %v: %+v", tables, r)
	}
}

// A member also mends its files by itself, so a run may find them whole. It must not leave one damaged and say sound.
func TestAFullRunLeavesNoFileOfAMemberDamaged(t *testing.T) {
	l := must(lab.Up(t.Context(), labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true}))
	client, members := must(l.Admin()), must(l.Config()).Members()
	defer client.Close()
	path := func(i int) string { return filepath.Join(members[i].DataDir, []string{"raft.log", "node.json"}[i%2]) }
	damaged := false
	options := verify.Options{Share: 1, All: true, Progress: func(stage string, done, total int) {
		if stage != "reading copies" || done < total || damaged {
			return
		}
		for i := range members {
			file := must(os.OpenFile(path(i), os.O_WRONLY, 0))
			must(file.WriteString("junk"))
			file.Close()
		}
		damaged = true
	}}
	r := must(verify.Run(t.Context(), client, service.App, options))
	found := slices.ContainsFunc(r.Members, func(m verify.Member) bool { return m.Damage != "" })
	if !damaged || len(r.Members) != len(members) || found != (r.Verdict == verify.Faulty) {
		t.Errorf("the verdict is %s, and the members found %+v", r.Verdict, r.Members)
	}
	for i := range members {
		if strings.HasPrefix(string(must(os.ReadFile(path(i)))), "junk") {
			t.Errorf("the verdict is %s, and %s is still damaged", r.Verdict, path(i))
		}
	}
}
