package lab

import (
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// prepared returns a lab that has its files and has never run.
func prepared(t *testing.T, options Options) *Lab {
	t.Helper()
	l, err := reserve(t.TempDir(), options)
	must(t, err)
	ports := claims{}
	defer ports.release()
	must(t, l.prepare(options, ports))
	return l
}

func TestALabOfTheFirstVersionTakesHistoryOnceItIsFinalized(t *testing.T) {
	l, options := prepared(t, Options{}), Options{HistoryAt: []string{"file://" + t.TempDir()}}
	l.Backup = ""
	if err := l.takeHistory(options); !errors.Is(err, ErrInvalid) {
		t.Fatalf("got %v", err)
	}
	folder := l.nodes()[0].DataDir
	must(t, os.MkdirAll(folder, 0o700))
	must(t, os.WriteFile(filepath.Join(folder, "node.json"), []byte(`{"format":5,"incarnation":{"id":7,"version":2}}`), 0o600))
	must(t, l.takeHistory(options))
}

func TestOnlyTheLockHolderCountsAsRunning(t *testing.T) {
	l := &Lab{dir: t.TempDir()}
	p := l.process("sleeper")
	must(t, p.start(exec.Command("sleep", "60")))
	t.Cleanup(func() { must(t, l.Down()) })

	copied := &Lab{dir: t.TempDir()}
	must(t, os.CopyFS(copied.dir, os.DirFS(l.dir)))
	must(t, copied.Down())
	if copied.process("sleeper").running() || !p.running() {
		t.Fatal("a copy of the folder reached the original's process")
	}

	must(t, group{p}.compel(unix.SIGSTOP, frozen))
	must(t, l.Down())
	if p.running() {
		t.Error("a paused process survived Down")
	}
}

func TestLabsThatStartTogetherGetDifferentPorts(t *testing.T) {
	const labs = 30
	var (
		assigned [labs]map[string]uint16
		starting sync.WaitGroup
	)
	for i := range assigned {
		ports := claims{}
		defer ports.release()
		assigned[i] = map[string]uint16{}
		starting.Go(func() {
			if err := ports.assign(assigned[i], []string{"one", "two"}); err != nil {
				t.Error(err)
			}
		})
	}
	starting.Wait()
	distinct := map[uint16]bool{}
	for _, ports := range assigned {
		distinct[ports["one"]], distinct[ports["two"]] = true, true
	}
	if len(distinct) != 2*labs {
		t.Errorf("%d labs got %d different ports, want %d", labs, len(distinct), 2*labs)
	}
}

func TestOnlyATakenPortChanges(t *testing.T) {
	ports, held := map[string]uint16{}, claims{}
	defer held.release()
	keys := []string{"kept", "taken"}
	must(t, held.assign(ports, keys))
	before := maps.Clone(ports)
	squatter, err := listen(ports["taken"])
	must(t, err)
	defer func() { must(t, squatter.Close()) }()

	lost := held.reclaim(ports)
	must(t, held.assign(ports, keys))
	if lost != 1 || ports["kept"] != before["kept"] || ports["taken"] == before["taken"] {
		t.Errorf("ports went from %v to %v, with %d reported lost", before, ports, lost)
	}
}

// A node that dialled another site directly would escape the delay and the cuts.
func TestEveryWayToAnotherSiteIsThroughItsProxy(t *testing.T) {
	l := prepared(t, Options{Stores: 2, Gateways: 2, PushShare: 0.1})
	direct, err := l.Config()
	must(t, err)
	routes, chosen := l.healthySpec().Routes, 0
	for _, n := range l.nodes() {
		seen, err := config.Load(l.path(viewOf(n).file()))
		must(t, err)
		self, _ := seen.Named(n.Name)
		if n.PushFaults {
			chosen++
		}
		for _, peer := range append(seen.Members(), seen.Stores()...) {
			actual, _ := direct.Named(peer.Name)
			push := n.PushFaults && peer.Role == cell.RoleController
			found := peer.Site == self.Site && !push && peer.Address == actual.Address
			for _, r := range routes {
				found = found || r.Listen.String() == peer.Address && r.Target.String() == actual.Address &&
					r.From == self.Site && r.To == peer.Site && r.Push == push
			}
			if !found {
				t.Errorf("%s has no fitting route to %s at %s", n.Name, peer.Name, peer.Address)
			}
		}
	}
	if chosen != 1 {
		t.Errorf("a tenth of 10 gateways is %d", chosen)
	}
}

func TestUpRefusesWhatWouldLoseData(t *testing.T) {
	l := prepared(t, Options{Stores: 2})
	if _, err := Up(t.Context(), l.dir, Options{Stores: 1}); !errors.Is(err, ErrInvalid) {
		t.Errorf("removing stores: %v", err)
	}
	must(t, os.Remove(l.manifestPath()))
	if _, err := Up(t.Context(), l.dir, Options{}); err == nil || !strings.Contains(err.Error(), "not a lab") {
		t.Errorf("a real cluster's folder: %v", err)
	}
}

func TestFailedUpQuotesTheLog(t *testing.T) {
	dir := t.TempDir()
	program := filepath.Join(dir, "broken")
	must(t, os.WriteFile(program, []byte("#!/bin/sh\necho out of order\n"), 0o700))
	_, err := Up(t.Context(), dir, Options{Binary: program})
	if err == nil || !strings.Contains(err.Error(), "out of order") {
		t.Errorf("Up returned %v", err)
	}
	if left := (&Lab{dir: dir}).alive(); len(left) > 0 {
		t.Errorf("%v still run", left)
	}
}
