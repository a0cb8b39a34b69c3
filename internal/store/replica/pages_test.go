package replica_test

import (
	"fmt"
	"strings"
	"testing"
)

// page reads some of the last rows of a largeCell, which its sweep has not reached.
func page(first, n int) string { return fmt.Sprintf("read a %s+%d\n", row(rows-1000+first), n) }

func TestARowOfALongPageIsCheckedOnce(t *testing.T) {
	s := largeCell(t)
	s.play(t, "run 70ms")
	for _, step := range []struct {
		what          string
		reads         string
		atOnce, later int
	}{
		{"pages whose check is under way", page(100, 200) + page(100, 200) + page(250, 150) + page(500, 100), 0, 4},
		{"pages within those", page(100, 200) + page(100, 300) + page(599, 1), 3, 0},
		{"pages with one row more", page(99, 100) + page(300, 101) + page(499, 101) + page(500, 101), 0, 4},
	} {
		atOnce := strings.Count(s.play(t, step.reads), ": done")
		if later := strings.Count(s.play(t, "run 25ms"), ": done"); atOnce != step.atOnce || later != step.later {
			t.Errorf("of %s, %d are answered at once, and %d a round trip later", step.what, atOnce, later)
		}
	}
}

func TestAPageWithAWrongRowIsNotAnsweredHoweverOftenItIsRead(t *testing.T) {
	for _, wrong := range []int{0, 150, 299} {
		s := largeCell(t)
		s.named("a").disk.Copy(theCell).State().Put(row(rows-1000+wrong), []byte("w"))
		s.play(t, "run 70ms\n"+page(1, 149)+page(151, 148)+"run 25ms")
		if out := s.play(t, strings.Repeat(page(wrong/2, 150+wrong%2)+"run 2ms\n", 30)+"run 1s"); strings.Contains(out, ": done") || !strings.Contains(out, "a discards") {
			t.Errorf("with row %d wrong:\n%s", wrong, out)
		}
	}
}

func TestNoReadTakesARowThatTheHomeHasLostForAbsent(t *testing.T) {
	lost := row(rows - 900)
	for what, read := range map[string]string{
		"a lookup":                  fmt.Sprintf("%s?", lost),
		"a scan across it":          fmt.Sprintf("%s~3", row(rows-901)),
		"a scan that begins at it":  fmt.Sprintf("%s~1", lost),
		"a scan to the range's end": fmt.Sprintf("%s~0", row(rows-901)),
	} {
		for _, before := range []string{"", page(0, 200)} {
			s := largeCell(t)
			s.named("a").disk.Copy(theCell).State().Delete(lost)
			s.play(t, "run 70ms\n"+before+"run 25ms")
			if out := s.play(t, "read a "+read+"\nrun 1s"); strings.Contains(out, ": done") || !strings.Contains(out, "a discards") {
				t.Errorf("%s, after %q:\n%.200s", what, before, out)
			}
		}
	}
}

func TestAScanOfASoundStateWaitsOnlyUntilItIsSwept(t *testing.T) {
	s := largeCell(t)
	s.play(t, "run 70ms")
	for _, step := range []struct {
		what, before, read string
		atOnce             bool
	}{
		{"swept rows", "", "a00000~5", true},
		{"later rows", "", "a05000~5", false},
		{"no rows", "", "b~5", false},
		{"later rows, behind a write", "write a y\n", "a05000~0", false},
		{"a swept state", "run 1s\n", "a05000~0", true},
	} {
		atOnce := s.play(t, step.before+"read a "+step.read)
		if all := atOnce + s.play(t, "run 25ms"); strings.Contains(atOnce, ": done") != step.atOnce || !strings.Contains(all, step.read+": done") {
			t.Errorf("a scan of %s gets %.80q at once, and %.80q in all", step.what, atOnce, all)
		}
	}
}
