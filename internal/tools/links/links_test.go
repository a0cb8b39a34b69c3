// Package links_test checks that the documents' relative links lead somewhere, also in a release archive.
package links_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../../..")

var (
	codeBlock  = regexp.MustCompile("(?ms)^```.*?^```")
	link       = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlugs = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// prose returns a page without its blocks of code.
func prose(t *testing.T, name string) string {
	page, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(page), "")
}

// anchors names a page's headings as GitHub does.
func anchors(page string) (names []string) {
	for _, h := range heading.FindAllStringSubmatch(page, -1) {
		names = append(names, strings.ReplaceAll(notInSlugs.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return names
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md", "spec/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		if len(pages) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		for _, page := range pages {
			for _, m := range link.FindAllStringSubmatch(prose(t, page), -1) {
				if !strings.Contains(m[1], "://") {
					checkLink(t, page, m[1])
				}
			}
		}
	}
}

// shipped reports whether a file of the repository is in the release archive.
func shipped(t *testing.T, name string) bool {
	_, list, _ := strings.Cut(prose(t, "scripts/release"), "\nmanual=\"")
	list, _, _ = strings.Cut(list, `"`)
	return !strings.HasSuffix(name, "_test.go") && slices.ContainsFunc(strings.Fields(list), func(root string) bool {
		return name == root || strings.HasPrefix(name, root+"/")
	})
}

func checkLink(t *testing.T, page, target string) {
	file, anchor, anchored := strings.Cut(target, "#")
	name := page
	if file != "" {
		name = path.Join(path.Dir(page), file)
	}
	if _, err := fs.Stat(repository, name); err != nil {
		t.Errorf("%s links to %s: %v", page, target, err)
	} else if anchored && path.Ext(name) == ".md" && !slices.Contains(anchors(prose(t, name)), anchor) {
		t.Errorf("%s links to %s, which is no heading", page, target)
	} else if !shipped(t, name) {
		t.Errorf("%s links to %s, which scripts/release leaves out", page, target)
	}
}
