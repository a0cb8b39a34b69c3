package config

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const twoPlaces = "history: {local: 720h, at: [file:///one/, 's3://two/x?endpoint=http://s3.example:80&region=r']}"

func planWith(t *testing.T, dir, keys string, changes Changes) (*Plan, error) {
	spec, err := withTokens(t, keys)
	if err != nil {
		return nil, err
	}
	return NewPlan(spec, dir, changes)
}

func TestHistoryIsCheckedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"history: {local: 30d, at: [file:///a, file:///b]}":   `sites.yaml:7: local must be a time in hours, minutes or seconds, such as 720h for 30 days, not "30d"`,
		"history: {local: 720, at: [file:///a, file:///b]}":   "local must be a time",
		"history: {local: 10ms, at: [file:///a, file:///b]}":  "from 1s",
		"history: {at: [file:///a, file:///b]}":               "history needs local",
		"history: {local: 1h}":                                "needs 1 to 8 places",
		"history: {local: 1h, at: [file:///a]}":               "needs two places, or `multi_site: true`",
		"history: {local: 1h, at: [file:///a, file:///a/]}":   "appears twice",
		"history: {local: 1h, at: [file:///a, /b]}":           "neither file:///FOLDER",
		"history: {local: 1h, at: [file:///a, 's3://k:s@b']}": "no user or password",
		"history: {local: 1h, at: file:///a}":                 "at must be a list",
		"history:":                                            "history has no value",
	} {
		if _, err := withTokens(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestAConfinedRegionHasOnlyItsOwnPlaces(t *testing.T) {
	dir := t.TempDir()
	must(must(planWith(t, dir, twoPlaces+`
regions:
  - {name: own, cells: 1, home: [a], history: {local: 1h, at: [file:///own], multi_site: true}}
  - {name: confined, cells: 1, home: [a], sites: [a, b, c]}
  - {name: free, cells: 1, home: [a]}`, Changes{})).Apply())
	c := must(Load(filepath.Join(dir, FileName)))
	if h := c.HistoryOf(0); h.Local != time.Hour || !slices.Equal(h.At, []string{"file:///own"}) || c.HistoryOf(1) != nil {
		t.Errorf("the regions have %+v and %+v", h, c.HistoryOf(1))
	}
	for _, id := range []cell.ID{2, 255} {
		if h := c.HistoryOf(id); h.Local != 720*time.Hour || h.At[0] != "file:///one" {
			t.Errorf("cell %d has %+v", id, h)
		}
	}
}

func TestOnlyANewFolderIsMarkedAsMounted(t *testing.T) {
	dir, a, b := t.TempDir(), t.TempDir(), t.TempDir()
	must(must(planWith(t, dir, "history: {local: 1h, multi_site: true, at: [file://"+a+"]}", Changes{})).Apply())
	must(0, must(planWith(t, dir, "history: {local: 1h, at: [file://"+a+", file://"+b+"]}", Changes{})).BeginPlaces(t.Context()))
	if exists(filepath.Join(a, ".cellgate-history")) || !exists(filepath.Join(b, ".cellgate-history")) {
		t.Error("the old folder is marked, or the new one is not")
	}
}

func TestOnePlaceOfHistoryStays(t *testing.T) {
	dir := t.TempDir()
	must(must(planWith(t, dir, "", Changes{})).Apply())
	first := must(planWith(t, dir, twoPlaces, Changes{}))
	if first.NewKey() != "history" || !strings.HasPrefix(first.Describe()[0], "move history that is older than 720h") {
		t.Errorf("the new key is %q, and the change %q", first.NewKey(), first.Describe())
	}
	must(first.Apply())
	must(planWith(t, dir, "history: {local: 1h, at: [file:///one, file:///three]}", Changes{}))
	for _, keys := range []string{"", "history: {local: 1h, at: [file:///three, file:///four]}"} {
		if _, err := planWith(t, dir, keys, Changes{}); err == nil || !strings.Contains(err.Error(), "none of its places") {
			t.Errorf("%q: got %v", keys, err)
		}
		must(planWith(t, dir, keys, Changes{AcceptLoss: true}))
	}
}
