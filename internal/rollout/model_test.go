package rollout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The commands of these tests are the names of programs. Each bad one has its flaw in one role.
const (
	oldProgram, goodProgram = "old", "good"
	failsWrites             = "fails writes"
	failsAtGateways         = "fails at gateways"
	runsAway                = "runs away"
	neverCatchesUp          = "never catches up"
	catchesUpSlowly         = "catches up slowly"
	fallsBehind             = "falls behind"
	losesCells              = "loses its cells"
	doesNothing             = "is a command that does nothing"
	membersStopAfter        = "has members that stop after "
	crashes                 = "crashes "
	neverStarts             = "never starts "
	wrongCommand            = "is a wrong command for "
)

var sites = []string{"a", "b", "c", "d", "e"}

// model is a cluster in brief, on the test's clock. A cell leaves a store that restarts, and comes back unless it is held.
type model struct {
	*testing.T
	nodes []config.Node
	born  time.Time

	mu      sync.Mutex
	program map[string]string
	// backAt is when each node's last restart ends, and broken has those that something else keeps down.
	backAt    map[string]time.Time
	broken    map[string]bool
	wanted    [cell.Count]admin.Placement
	away      [cell.Count]bool
	moves     [cell.Count]cell.Epoch
	holds     map[string]admin.Hold
	evacuated string
	// cutOff names a site that the members do not hear.
	cutOff string
	// strained names a store that is behind with its work, whatever its program.
	strained string
	samples  []admin.Sample
	// noise has the failures a second that no program causes.
	noise map[cell.ID]float64
	// ran lists "PROGRAM NODE" for each command, and harmed the cells that a program has failed.
	ran    []string
	harmed map[cell.ID]bool
	// before, if set, runs ahead of each change and command, and may fail it.
	before func() error
}

func newModel(t *testing.T, stores, gateways int) *model {
	m := &model{
		T: t, born: time.Now(), program: map[string]string{}, backAt: map[string]time.Time{}, broken: map[string]bool{},
		holds: map[string]admin.Hold{}, harmed: map[cell.ID]bool{}, noise: map[cell.ID]float64{},
	}
	for _, kind := range []struct {
		role  cell.Role
		count int
	}{{cell.RoleController, 1}, {cell.RoleStore, stores}, {cell.RoleGateway, gateways}} {
		for _, site := range sites {
			for i := range kind.count {
				n := config.Node{Name: fmt.Sprintf("%s-%s%d", kind.role, site, i+1), Role: kind.role, SiteName: site, Address: fmt.Sprintf("%s%d:1", site, i/80)}
				m.nodes, m.program[n.Name] = append(m.nodes, n), oldProgram
			}
		}
	}
	for id := range m.wanted {
		store := func(role int) string { return fmt.Sprintf("store-%s%d", sites[(id+role)%5], id/5%stores+1) }
		m.wanted[id] = admin.Placement{Home: store(0), Standby: store(1), Spare: store(2)}
	}
	return m
}

func (m *model) options(run, undo string) Options {
	return Options{
		Cluster: m, Nodes: m.nodes, Run: run, Undo: undo, Execute: m.execute, Bake: 5 * time.Second, Timeout: 20 * time.Second,
		Record: filepath.Join(m.TempDir(), "record"), By: "ana", Say: func(line string) { m.Log(line) },
		write: os.WriteFile,
	}
}

func (m *model) change(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance()
	f()
}

func (m *model) isUp(n config.Node) bool {
	program, since := m.program[n.Name], time.Since(m.backAt[n.Name])
	crashing := program == crashes+string(n.Role) && since%(3*time.Second) > 2*time.Second
	if life, stops := strings.CutPrefix(program, membersStopAfter); stops && n.Role == cell.RoleController {
		limit, _ := time.ParseDuration(life) // The tests spell it well.
		crashing = since > limit
	}
	return since >= 0 && !m.broken[n.Name] && !crashing && program != neverStarts+string(n.Role)
}

func (m *model) storeUp(name string) bool {
	return m.isUp(config.Node{Name: name, Role: cell.RoleStore})
}

func (m *model) isCurrent(store string) bool {
	program := m.program[store]
	return m.storeUp(store) && program != neverCatchesUp && (program != catchesUpSlowly || time.Since(m.backAt[store]) > 30*time.Second)
}

func (m *model) isHeld(id int) bool {
	_, held := m.holds["cell "+strconv.Itoa(id)]
	_, siteHeld := m.holds["site "+siteOfStore(m.wanted[id].Home)]
	return held || siteHeld
}

func siteOfStore(name string) string { return name[len("store-"):][:1] }

func (m *model) placement(id int) admin.Placement {
	if p := m.wanted[id]; m.away[id] {
		return admin.Placement{Home: p.Standby, Standby: p.Spare, Spare: p.Home}
	}
	return m.wanted[id]
}

// advance moves the cells, and samples the seconds that have passed. Each cell has four requests a second.
func (m *model) advance() {
	for id, p := range m.wanted {
		away := !m.isCurrent(p.Home) || siteOfStore(p.Home) == m.evacuated || m.away[id] && m.isHeld(id) ||
			m.program[p.Home] == losesCells && time.Since(m.backAt[p.Home]) > 3*time.Second
		if away != m.away[id] {
			m.away[id], m.moves[id] = away, m.moves[id]+1
		}
	}
	for next := m.born.Add(time.Duration(len(m.samples)) * time.Second); next.Before(time.Now()); next = next.Add(time.Second) {
		flow, failed := admin.Flow{Answered: 4 * cell.Count}, maps.Clone(m.noise)
		for id := range m.wanted {
			if m.program[m.placement(id).Home] == failsWrites {
				failed[cell.ID(id)]++
				m.harmed[cell.ID(id)] = true
			}
		}
		for _, n := range failed {
			flow.Failed += n
		}
		if m.program["gateway-a1"] == failsAtGateways {
			flow.Failed += 50
		}
		m.samples = append(m.samples, admin.Sample{Time: next, Sites: map[string]admin.Flow{"a": flow}, FailedByCell: failed})
	}
}

// execute fails the test if the restart would leave a cell one copy, or the controller three members.
func (m *model) execute(_ context.Context, program string, n config.Node) (err error) {
	if m.before != nil {
		if err := m.before(); err != nil {
			return err
		}
	}
	m.change(func() {
		m.ran = append(m.ran, program+" "+n.Name)
		if program == doesNothing {
			return
		}
		if program == wrongCommand+string(n.Role) {
			err = errors.New("exit status 127")
		}
		for _, other := range m.nodes {
			if n.Role.KeepsData() && other.Role == n.Role && other.SiteName != n.SiteName && !m.isUp(other) && m.isUp(n) {
				m.Errorf("%s restarts while %s is down", n.Name, other.Name)
			}
		}
		m.program[n.Name], m.backAt[n.Name] = program, time.Now().Add(time.Second)
		m.advance()
	})
	return err
}

func (m *model) Traffic(_ context.Context, _ string, after time.Time) (t *admin.Traffic, _ error) {
	m.change(func() {
		first, _ := slices.BinarySearchFunc(m.samples, after.Add(1), func(s admin.Sample, at time.Time) int { return s.Time.Compare(at) })
		t = &admin.Traffic{Now: time.Now(), Samples: slices.Clone(m.samples[first:])}
	})
	return t, nil
}

func (m *model) Change(ctx context.Context, c admin.Change) (*admin.Outcome, error) {
	if m.before != nil {
		if err := m.before(); err != nil {
			return nil, err
		}
	}
	if ctx.Err() != nil || c.DryRun {
		return new(admin.Outcome), ctx.Err()
	}
	scope := "site " + c.Site
	if c.Cell != nil {
		scope = fmt.Sprint("cell ", *c.Cell)
	}
	m.change(func() {
		switch {
		case c.Op == failover.OpHold:
			m.holds[scope] = admin.Hold{Scope: scope, Who: c.By, Expires: time.Now().Add(c.For)}
		case c.Op == failover.OpRelease && scope == "site ":
			clear(m.holds)
		case c.Op == failover.OpRelease:
			delete(m.holds, scope)
		case c.Op == failover.OpEvacuate:
			m.evacuated = c.Site
		case c.Op == failover.OpRestore && c.Site == m.evacuated:
			m.evacuated = ""
		case c.Op == failover.OpMove:
			m.wanted[*c.Cell].Home = c.Home
		}
	})
	return new(admin.Outcome), nil
}

func (m *model) Status(ctx context.Context) (*admin.Status, error) {
	s := &admin.Status{Leader: "controller-a1", Member: "controller-a1", BackupOptional: true, Gateways: admin.Gateways{Count: 1}}
	m.change(func() {
		s.Holds = slices.Collect(maps.Values(m.holds))
		m.describeNodes(s)
		s.Cells = make([]admin.Cell, 0, cell.Count)
		for id := range m.wanted {
			s.Cells = append(s.Cells, m.describeCell(id))
		}
	})
	if !slices.ContainsFunc(s.Sites, func(site admin.Site) bool { return site.MemberAlive }) {
		return nil, errors.New("no controller member answered")
	}
	s.Findings = s.Diagnose()
	return s, ctx.Err()
}

func (m *model) describeNodes(s *admin.Status) {
	const aYear = 365 * 24 * 3600
	gateways := map[string]admin.Node{}
	for _, n := range m.nodes {
		up := m.isUp(n)
		switch group := gateways[n.SiteName]; n.Role {
		case cell.RoleGateway:
			if up {
				group.Ready++
			}
			gateways[n.SiteName] = admin.Node{Name: "gateways at " + n.SiteName, Role: n.Role, Site: n.SiteName, Configured: group.Configured + 1, Ready: group.Ready}
			continue
		case cell.RoleStore:
			store := admin.Store{Name: n.Name, Site: n.SiteName, Alive: up, Mode: failover.ModeActive}
			if n.Name == m.strained || m.program[n.Name] == fallsBehind && time.Since(m.backAt[n.Name])%(4*time.Second) > time.Second {
				store.WaitMillis = strainMillis
			}
			s.Stores = append(s.Stores, store)
			if m.program[n.Name] == runsAway && up {
				s.Quarantine.Calls = append(s.Quarantine.Calls, admin.QuarantinedCall{ID: 1, Store: n.Name, Cause: "hung"})
			}
		default:
			s.Sites = append(s.Sites, admin.Site{Name: n.SiteName, Alive: n.SiteName != m.cutOff, Members: 1, MembersHeard: 1, MemberAlive: up, Evacuated: n.SiteName == m.evacuated})
		}
		s.Nodes = append(s.Nodes, admin.Node{Name: n.Name, Role: n.Role, Site: n.SiteName, Reporting: 1, TakesPart: up, CertificateSeconds: aYear})
	}
	s.Nodes = slices.AppendSeq(s.Nodes, maps.Values(gateways))
}

func (m *model) describeCell(id int) admin.Cell {
	at := m.placement(id)
	c := admin.Cell{
		Cell: cell.ID(id), Epoch: 1 + m.moves[id], State: cell.Serving, HomeStore: at.Home, StandbyStore: at.Standby, SpareStore: at.Spare,
		Wanted: m.wanted[id], Settled: !m.away[id], Protected: m.isCurrent(at.Spare), Copies: make([]admin.Copy, 0, 3),
	}
	if siteOfStore(c.Wanted.Home) == m.evacuated {
		c.Wanted, c.Settled = at, true
	}
	for _, store := range [...]string{at.Home, at.Standby, at.Spare} {
		if m.storeUp(store) {
			held := admin.Copy{Store: store, Complete: true, Verified: true, Last: cell.Mark{Position: 1}}
			if m.program[store] == catchesUpSlowly {
				held.Fetched = uint64(time.Since(m.backAt[store]) / (5 * time.Second))
			}
			c.Copies = append(c.Copies, held)
		}
	}
	return c
}
