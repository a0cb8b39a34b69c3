package drill

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

// places are the folders of a drill's cold history.
var places = []string{"place-1", "place-2"}

var historyDrills = []Drill{{
	Name: "cold-history", Set: CI, Summary: "cold history is altered in one place and in both; stores are killed and emptied as it goes cold; its places are unmounted",
	historyLocal: time.Second, traffic: useCommerce, afterCheck: (*run).auditCommerce,
	script: func(r *run) {
		first, second := r.payEverywhere("first"), r.payEverywhere("second")
		r.goesColder()
		// No cell has moved yet, so every volume that has been begun comes to be named.
		objects := r.objectsOf(places[0])
		r.goesColder()
		r.goesColder()
		r.noFailover(func() {
			r.alterObjects(places[0], objects)
			r.demand(first.replay() == 0, "a replay is refused, though one place is whole")
			r.await(patience, "the first place to be mended", func() error { return r.placeHas(places[0], objects) })
			r.say("they have been mended")
			r.damageShows(objects)
		})
		r.goesColdThroughLosses()

		r.noFailover(func() {
			r.fault(r.renamePlaces("", ".unmounted"), "unmount every place")
			r.finds("history_place_down")
			refused := second.replay()
			r.demand(refused > 0, "no replay has needed a place")
			r.say("%d replays are refused for want of history", refused)
			r.insist(second.canaries, r.deposit)
			r.insist(second.canaries, r.read)
			r.finds("history_behind")
			r.sleep(3 * time.Second) // Holds of the load expire meanwhile.
		})
		r.kill(store("a")) // Its cells open elsewhere with no place to ask.
		r.resumes()
		r.start(store("a"))
		r.step(r.renamePlaces(".unmounted", ""), "mount them again")
		r.whole()
		r.await(check.Bound, "every replay to be answered", func() error {
			if refused := first.replay() + second.replay(); refused > 0 {
				return fmt.Errorf("%d are refused", refused)
			}
			return nil
		})
		r.goesColder()
	},
}}

// payments is a deposit in each cell under one key, with the answers.
type payments struct {
	*run
	key      string
	canaries []*canary
	answers  [cell.Count][]byte
}

func (r *run) payEverywhere(key string) *payments {
	p := &payments{run: r, key: key, canaries: everyCell(r.node(gateway("b")))}
	r.insist(p.canaries, p.send)
	for _, c := range p.canaries {
		p.answers[c.cell] = c.last.body
	}
	return p
}

func (p *payments) send(c *canary) answer {
	return p.call(http.MethodPost, p.url(c)+"/deposits", p.info.Token, `{"amount":1}`, "Idempotency-Key", p.key)
}

// replay demands that each gets its first answer again, or is refused for want of history. It counts those.
func (p *payments) replay() (refused int) {
	p.callEach(p.canaries, p.send)
	for _, c := range p.canaries {
		if c.last.status == http.StatusServiceUnavailable && bytes.Contains(c.last.body, []byte("history_unavailable")) {
			refused++
			continue
		}
		p.demand(c.last.ok() && bytes.Equal(c.last.body, p.answers[c.cell]), "a replay of %s, in %s", p.answers[c.cell], c)
	}
	return refused
}

// goesColdThroughLosses kills stores at random moments of their building and adopting, and has one refilled.
func (r *run) goesColdThroughLosses() {
	for _, site := range []string{"a", "c"} {
		r.goesColder()
		r.sleepUpTo(time.Second)
		r.kill(store(site))
		r.resumes()
		if site == "c" {
			r.wipe(store(site))
		}
		r.start(store(site))
		r.whole()
	}
	r.goesColder()
	r.protected()
}

func (r *run) goesColder() {
	before := r.status().ColdBytes
	r.awaitStatus(patience, "more history to go cold", func(s *admin.Status) error {
		if s.ColdBytes <= before {
			return fmt.Errorf("%d bytes are cold, and it finds %v", s.ColdBytes, s.Findings)
		}
		return nil
	})
}

func (r *run) renamePlaces(from, to string) func() error {
	return func() (err error) {
		for _, place := range places {
			err = errors.Join(err, os.Rename(r.path(place+from), r.path(place+to)))
		}
		return err
	}
}

// objectsOf returns those of the volumes in a place, by name.
func (r *run) objectsOf(place string) map[string][]byte {
	objects, root := map[string][]byte{}, os.DirFS(r.path(place))
	names, err := fs.Glob(root, "*/*/0*")
	r.must(err)
	for _, name := range names {
		objects[name], err = fs.ReadFile(root, name)
		r.must(err)
	}
	return objects
}

// alterObjects flips a bit in each of some objects.
func (r *run) alterObjects(place string, objects map[string][]byte) {
	r.fault(func() (err error) {
		for name, data := range objects {
			data = slices.Clone(data)
			data[len(data)/2] ^= 1
			err = errors.Join(err, os.WriteFile(filepath.Join(r.path(place), name), data, 0o600))
		}
		return err
	}, "alter %d objects in %s", len(objects), place)
}

func (r *run) placeHas(place string, objects map[string][]byte) error {
	for name, data := range objects {
		if found, err := os.ReadFile(filepath.Join(r.path(place), name)); err != nil || !bytes.Equal(found, data) {
			return errors.Join(fmt.Errorf("%s is not as it was", name), err)
		}
	}
	return nil
}

// damageShows alters one volume's objects in every place, and then puts them back in one.
func (r *run) damageShows(objects map[string][]byte) {
	lost, lowest := map[string][]byte{}, slices.Min(slices.Collect(maps.Keys(objects)))
	for name, data := range objects {
		if path.Dir(name) == path.Dir(lowest) {
			lost[name] = data
		}
	}
	for _, place := range places {
		r.alterObjects(place, lost)
	}
	r.awaitFinding("history_damaged", true)
	r.step(func() (err error) {
		for name, data := range lost {
			err = errors.Join(err, os.WriteFile(filepath.Join(r.path(places[1]), name), data, 0o600))
		}
		return err
	}, "put them back in %s", places[1])
	r.awaitFinding("history_damaged", false)
	r.await(patience, "the first place to be mended", func() error { return r.placeHas(places[0], lost) })
}

// awaitFinding has the patience for an audit.
func (r *run) awaitFinding(code string, found bool) {
	r.awaitStatus(patience, fmt.Sprintf("%s to be %t", code, found), func(s *admin.Status) error {
		if slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code == code }) != found {
			return fmt.Errorf("it finds %v", s.Findings)
		}
		return nil
	})
}
