package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// minLocal lets a test see history go cold, and maxLocal is as good as never.
	minLocal, maxLocal = time.Second, 100 * 366 * 24 * time.Hour
	// maxPlaces bounds the uploads of each volume.
	maxPlaces = 8
)

// History is the key `history` of the file of sites, or of a region. It says when and where old append-only rows leave the stores.
type History struct {
	// Local is the least time for which a row stays on the stores.
	Local time.Duration `yaml:"local" json:"local"`
	// At has the places, each of which holds all the rows. Reads ask them in this order.
	At []string `yaml:"at" json:"at"`
	// MultiSite says that a place outlives the loss of a site, so that one is enough.
	MultiSite bool `yaml:"multi_site,omitempty" json:"multi_site,omitempty"`
}

// HistoryOf returns the setting for a cell, or nil if all its history stays on the stores.
func (c *Cluster) HistoryOf(id cell.ID) *History {
	return c.historyOfRegion(c.topology.Regions.Holding(id).Name)
}

// historyOfRegion does not send the rows of a region that is confined to some sites to the cluster's places.
func (c *Cluster) historyOfRegion(name string) *History {
	for _, r := range c.Regions {
		if r.Name == name && (r.History != nil || r.Sites != nil) {
			return r.History
		}
	}
	return c.ColdHistory
}

// PlacesOf returns the places of a cell's history.
func (c *Cluster) PlacesOf(id cell.ID) []string {
	if h := c.HistoryOf(id); h != nil {
		return h.At
	}
	return nil
}

// PlacesDigest is the same for two configurations only if each cell has the same list of places. It is zero if none has any.
func (c *Cluster) PlacesDigest() uint64 {
	if !c.hasHistory() {
		return 0
	}
	digest := xxhash.New()
	for id := range cell.Count {
		_, _ = digest.WriteString(strings.Join(c.PlacesOf(cell.ID(id)), "\n") + "\x00") // It cannot fail.
	}
	return digest.Sum64() | 1
}

func (c *Cluster) hasHistory() bool {
	return c.ColdHistory != nil || slices.ContainsFunc(c.Regions, func(r Region) bool { return r.History != nil })
}

// Check is for a setting that comes from no file.
func (h *History) Check() error {
	var v checker
	v.history(nil, h)
	return v.err
}

func (v *checker) history(p place, h *History) {
	if h == nil {
		return
	}
	v.require(h.Local >= minLocal && h.Local <= maxLocal, p.at("local"), "history needs local, the time that it stays on the stores: from 1s to 100 years, such as 720h")
	v.require(len(h.At) > 0 && len(h.At) <= maxPlaces, p.at("at"), "history needs 1 to %d places under at, not %d", maxPlaces, len(h.At))
	v.require(len(h.At) > 1 || h.MultiSite, p.at("at"), "history needs two places, or `multi_site: true` if this one outlives the loss of a site")
	urls := h.resolved().At
	for i, url := range h.At {
		_, err := archive.Resolve(url)
		v.require(err == nil, p.at("at", i), "a place of history is written as a backup's: %v", err)
		v.require(slices.Index(urls, urls[i]) == i, p.at("at", i), "the place %s appears twice", urls[i])
	}
}

// resolved spells the places out, so that they mean the same on every machine.
func (h *History) resolved() *History {
	if h == nil {
		return nil
	}
	r := &History{Local: h.Local, MultiSite: h.MultiSite}
	for _, url := range h.At {
		url, _ = archive.Resolve(url) // checker.history reports a bad one.
		r.At = append(r.At, url)
	}
	return r
}

// takeHistory follows takeRegions.
func (c *Cluster) takeHistory(spec *Spec) {
	c.ColdHistory = spec.History.resolved()
	for i, r := range c.Regions {
		c.Regions[i].History = r.History.resolved()
	}
}

// eachHistory visits the settings before and after a change, for each region and then for the other cells.
func (c *Cluster) eachHistory(old *Cluster, visit func(whose string, was, is *History)) {
	for _, r := range c.Regions {
		visit("the history of region "+r.Name, old.historyOfRegion(r.Name), c.historyOfRegion(r.Name))
	}
	visit("history", old.ColdHistory, c.ColdHistory)
}

// checkOnePlaceStays refuses a change after which no store could read what has gone cold.
func (c *Cluster) checkOnePlaceStays(old *Cluster, changes Changes) (err error) {
	c.eachHistory(old, func(whose string, was, is *History) {
		if was != nil && !changes.AcceptLoss && (is == nil || !slices.ContainsFunc(is.At, func(url string) bool { return slices.Contains(was.At, url) })) {
			err = cmp.Or(err, fmt.Errorf("this leaves %s none of its places, and what has gone cold is only there: keep one until the stores have "+
				"filled the new ones; if nothing has gone cold, or you have copied it all, pass --accept-loss", whose))
		}
	})
	return err
}

// BeginPlaces marks the folders of history that the plan adds as mounted. Only an operator's word can tell a new folder
// from one that is unmounted, so no store does this.
func (p *Plan) BeginPlaces(ctx context.Context) error {
	var had, has []string
	p.Cluster.eachHistory(p.old, func(_ string, was, is *History) {
		had, has = append(had, cmp.Or(was, new(History)).At...), append(has, cmp.Or(is, new(History)).At...)
	})
	slices.Sort(has)
	var errs []error
	for _, url := range slices.Compact(has) {
		if slices.Contains(had, url) || !strings.HasPrefix(url, "file:") {
			continue
		}
		place, err := archive.NewPlace(url)
		if err == nil {
			err = place.Begin(ctx)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (p *Plan) describeHistory() (lines []string) {
	p.Cluster.eachHistory(p.old, func(whose string, was, is *History) {
		switch {
		case is == nil && was != nil:
			lines = append(lines, fmt.Sprintf("keep %s on the stores, and read none that has gone cold", whose))
		case is != nil && (was == nil || was.Local != is.Local || !slices.Equal(was.At, is.At)):
			lines = append(lines, fmt.Sprintf("move %s that is older than %v to %s", whose, is.Local, strings.Join(is.At, " and ")))
		}
	})
	return lines
}
