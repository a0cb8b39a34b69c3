// Command spec is the specification of the failover protocol for one cell, and
// a checker that explores it, exhaustively or by random walks. It shares no code
// with the product. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
)

// Config holds the bounds.
type Config struct {
	stores, writes, isolations, crashes, disks, bumps, trims, disputes, damages, epochs int
	standbys, moves, leaps, forces                                                      int
	old, first, filling, refill, joint, held, narrow, skip, eager                       bool
	rivals, cuts, twins, holes, unattended                                              bool
	off                                                                                 [ruleCount]bool
	only                                                                                uint8
	walks                                                                               int64
	bits                                                                                int
	start                                                                               *State // after an opening, or nil
}

// Result is the end of a search, or of a set of walks.
type Result struct {
	// Verdict is "ok", "unfinished" or the invariant that Trace breaks.
	Verdict string
	Extent  string
	Trace   []string
}

func (r Result) String() string {
	var b strings.Builder
	for i, step := range r.Trace {
		fmt.Fprintf(&b, "%3d %s\n", i+1, step)
	}
	return fmt.Sprintf("%s%s: %s", &b, r.Verdict, r.Extent)
}

func main() {
	log.SetFlags(0)
	c, err := parse(os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	r := c.run()
	fmt.Println(r)
	if r.Verdict != "ok" {
		os.Exit(1)
	}
}

func (c Config) run() Result {
	if c.walks > 0 {
		return walk(c)
	}
	return search(c)
}

func parse(args []string) (Config, error) {
	c := Config{epochs: maxEpoch}
	f := flag.NewFlagSet("spec", flag.ExitOnError)
	f.IntVar(&c.stores, "stores", 3, "stores, from 3 to 5")
	f.IntVar(&c.writes, "writes", 1, "writes, up to 7")
	f.IntVar(&c.isolations, "failovers", 1, "moves to isolated")
	f.IntVar(&c.crashes, "crashes", 0, "crashes that lose unsynced entries")
	f.IntVar(&c.disks, "disks", 0, "restarts on an empty or old disk")
	f.IntVar(&c.bumps, "bumps", 0, "changes of spare")
	f.IntVar(&c.trims, "trims", 0, "times that a log is trimmed")
	f.IntVar(&c.disputes, "disputes", 0, "entries that a standby refuses")
	f.IntVar(&c.damages, "damages", 0, "times that a bad disk loses its log or its state, and keeps the other")
	f.BoolVar(&c.old, "old", false, "a bad disk may be old, not only empty")
	f.BoolVar(&c.holes, "holes", false, "damage may also take a log's record, or its latest changes")
	f.BoolVar(&c.twins, "twins", false, "an empty disk may be a new machine's, while the old one runs on")
	f.BoolVar(&c.first, "first", false, "start from an empty cluster")
	f.BoolVar(&c.filling, "filling", false, "start from an open cell whose standby has only a tail")
	f.BoolVar(&c.refill, "refill", false, "allow a new bad disk each time the cell is serving again")
	f.BoolVar(&c.joint, "joint", false, "let plans serve before they are promoted")
	f.BoolVar(&c.held, "held", false, "have a home sync a write only once its standby has it")
	f.BoolVar(&c.skip, "skip", false, "let a next standby start its tail above the base")
	f.BoolVar(&c.eager, "eager", false, "let a next pair act on its plan before that is durable")
	f.IntVar(&c.leaps, "leaps", 0, "times that the controller loses its latest records")
	f.BoolVar(&c.unattended, "unattended", false, "it then leaps with no operator's word for the stores' folders")
	f.BoolVar(&c.rivals, "rivals", false, "it may then have a proposal that was never committed")
	f.IntVar(&c.forces, "forces", 0, "forced plans, which are never promoted")
	f.BoolVar(&c.cuts, "cuts", false, "let a home give a standstill for a cut of the backup")
	f.IntVar(&c.standbys, "standbys", 1, "the most standbys that a cell may have, 1 or 2")
	f.BoolVar(&c.narrow, "narrow", false, "start on one standby, however many are allowed")
	f.IntVar(&c.moves, "moves", 0, "planned moves that widen and then switch (not built)")
	from := f.String("from", "", "start after an opening: "+strings.Join(slices.Sorted(maps.Keys(openings)), " "))
	f.Int64Var(&c.walks, "walks", 0, "take this many random walks instead of searching")
	f.IntVar(&c.bits, "bits", 24, "log2 of the slots in the table of states, 8 bytes each, from 22 to 33")
	f.Func("x", "rules to remove, with commas: "+strings.Join(ruleNames, " "), func(list string) error {
		for name := range strings.SplitSeq(list, ",") {
			i, err := lookUp(ruleNames, name)
			if err != nil {
				return err
			}
			c.off[i] = true
		}
		return nil
	})
	f.Func("only", "test just this invariant:"+strings.Join(invariants[:], " "), func(name string) (err error) {
		c.only, err = lookUp(invariants[:], name)
		return err
	})
	if err := f.Parse(args); err != nil {
		return c, err
	}
	if c.stores < 3 || c.stores > maxStores || c.writes > maxWrites || c.bits < 22 || c.bits > 33 || c.standbys < 1 || c.standbys > 2 || f.NArg() > 0 {
		return c, errors.New("an argument is out of range; see -help")
	}
	if (c.standbys > 1 || c.moves > 0) && c.losesBoth() || c.moves > 0 && c.joint {
		return c, errors.New("wipe-both and old-both go with neither -standbys 2 nor -moves, and -joint does not go with -moves")
	}
	var err error
	if *from != "" {
		c.start, err = c.open(*from)
	}
	return c, err
}

func lookUp(names []string, name string) (uint8, error) {
	i := slices.Index(names, name)
	if i < 0 {
		return 0, fmt.Errorf("unknown name %q", name)
	}
	return uint8(i), nil
}
