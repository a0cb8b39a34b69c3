package cellgate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// A program may change an App that another package has made, and wrap its functions and their arguments. So the App
// is not made again for a cluster's regions. They reach it by ways that any wrapper keeps open: a Parse names its id
// in the Command that it returns, and the other functions read the regions from the state, as if they were a row.

// Regions is a cluster's own mapping of ids to cells. The zero Regions is that of a cluster without any.
type Regions = cell.Regions

// regionsKey is among Cellgate's own keys, and no row has it.
const regionsKey = "\x00App.Regions"

var errRegionsUnread = errors.New("the cluster has regions, and App.Open has not read them from its state: see cellgate.RegionsOf")

// Regional sets WithRegions, for an application in which each Parse sets Command.ID, and Open and the Audit call RegionsOf.
// All that a program later sets on the App then holds in a cluster with regions too.
func Regional(a App) App {
	a.WithRegions = a.adapt
	return a
}

// RegionsOf returns the cluster's regions, from the state that App.Open or an Audit is given.
// A Reader that wraps that state must pass on a Get of a key below kv.FirstKeyByte as it is.
func RegionsOf(state kv.Reader) (regions Regions, _ error) {
	value, err := state.Get([]byte(regionsKey))
	if err != nil || len(value) == 0 {
		return nil, err
	}
	c := codec.Reader(value)
	codeRegions(&c, &regions)
	return regions, c.Done()
}

func codeRegions(c *codec.Coder, regions *Regions) {
	codec.Slice(c, (*[]cell.Region)(regions), Cells, func(c *codec.Coder, r *cell.Region) {
		codec.String(c, &r.Name)
		codec.Uint(c, &r.First)
		codec.Int(c, &r.Cells)
	})
}

// In returns the application for a cluster's regions. If there are any, it needs WithRegions.
func (a App) In(regions Regions) App {
	if len(regions) == 0 {
		return a
	}
	// Regional's WithRegions knows the App only as it was then. The address of its code is the same for every App.
	if fmt.Sprintf("%p", a.WithRegions) == fmt.Sprintf("%p", a.adapt) {
		return a.adapt(regions)
	}
	return a.WithRegions(regions)
}

// adapt wraps the functions that map ids to cells.
func (a App) adapt(regions Regions) App {
	if len(regions) == 0 {
		return a
	}
	a.Endpoints = slices.Clone(a.Endpoints)
	for i, e := range a.Endpoints {
		a.Endpoints[i].Parse = parseIn(regions, e.Parse)
	}
	a.Open = openIn(regions, a.Open)
	if own := a.Audit; own != nil {
		a.Audit = new(*own)
		a.Audit.Summarize = func(id Cell, state kv.Reader) ([]byte, error) { return own.Summarize(id, withRegions(state, regions)) }
		a.Audit.Checkpoint, a.Audit.SummarizeSince = resumeIn(regions, own.Checkpoint), resumeIn(regions, own.SummarizeSince)
	}
	return a
}

func parseIn(regions Regions, parse func(Request) Command) func(Request) Command {
	return func(r Request) Command {
		c := parse(r)
		if c.ID != "" {
			c.Cell = regions.CellOf(c.ID)
		}
		return c
	}
}

// openIn refuses a Machine that knows nothing of the regions, and so would send its messages to the wrong cells.
func openIn(regions Regions, open func(Cell, kv.Reader) (Machine, error)) func(Cell, kv.Reader) (Machine, error) {
	return func(id Cell, state kv.Reader) (Machine, error) {
		in := withRegions(state, regions)
		m, err := open(id, in)
		if err == nil && !in.read {
			return nil, errRegionsUnread
		}
		return m, err
	}
}

func resumeIn(regions Regions, resume func(Cell, []byte, kv.Reader) ([]byte, error)) func(Cell, []byte, kv.Reader) ([]byte, error) {
	if resume == nil {
		return nil
	}
	return func(id Cell, earlier []byte, state kv.Reader) ([]byte, error) {
		return resume(id, earlier, withRegions(state, regions))
	}
}

// regionalState is a state that has regionsKey too.
type regionalState struct {
	kv.Reader
	regions Regions
	read    bool
}

func withRegions(state kv.Reader, regions Regions) *regionalState {
	if in, ok := state.(*regionalState); ok {
		return in // The App has been adapted twice.
	}
	return &regionalState{Reader: state, regions: regions}
}

func (s *regionalState) Get(key []byte) ([]byte, error) {
	if string(key) != regionsKey {
		return s.Reader.Get(key)
	}
	s.read = true
	c := codec.Writer(nil)
	codeRegions(&c, &s.regions)
	return c.Buffer(), nil
}
