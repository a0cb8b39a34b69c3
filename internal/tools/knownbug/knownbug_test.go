package knownbug

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// witness keeps the verdict of Shows from failing the test.
type witness struct {
	testing.TB
	complaint string
}

func (w *witness) Errorf(format string, args ...any) { w.complaint = fmt.Sprintf(format, args...) }

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	for name, c := range map[string]struct{ failure, complaint string }{
		"open":      {"a deposit is lost", ""},
		"fixed":     {"", "the known bug did not show"},
		"different": {"the port is taken", "failed, but not with"},
	} {
		t.Run(name, func(t *testing.T) {
			w := &witness{TB: t}
			if !Shows(w, `deposit is lost`) {
				if c.failure != "" {
					t.Fatal(c.failure)
				}
				return
			}
			if !strings.HasPrefix(w.complaint, c.complaint) || (w.complaint == "") != (c.complaint == "") {
				t.Errorf("got %q, want %q", w.complaint, c.complaint)
			}
		})
	}
}

func TestTheKnownIssuesListExactlyTheMarkedTests(t *testing.T) {
	repository := os.DirFS("../../..")
	marked := map[string]bool{}
	err := fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") || path.Base(path.Dir(name)) == "knownbug" {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		for _, f := range strings.Split(string(text), "\nfunc ")[1:] {
			if strings.Contains(f, "knownbug.Shows(") {
				test, _, _ := strings.Cut(f, "(")
				marked[test] = true
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	readme, err := fs.ReadFile(repository, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	lesser, err := fs.ReadFile(repository, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, m := range regexp.MustCompile("`(Test\\w+)").FindAllStringSubmatch(section+string(lesser), -1) {
		listed[m[1]] = true
	}
	if !maps.Equal(marked, listed) {
		t.Errorf("marked: %v\nin the known issues: %v", slices.Sorted(maps.Keys(marked)), slices.Sorted(maps.Keys(listed)))
	}
}
