// Package layers_test holds the code to the table of layers in docs/architecture.md.
package layers_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	module   = "github.com/ferrowise/cellgate"
	internal = module + "/internal/"
)

var repository = os.DirFS("../../..")

// purePublic has the pure packages outside internal.
var purePublic = []string{".", "kv", "kv/record", "codec", "outbox", "wallet"}

// pureImports is all that a pure package may import from outside the module.
var pureImports = []string{
	"bytes", "cmp", "crypto/sha256", "encoding/base64", "encoding/binary", "encoding/hex", "errors", "fmt", "hash/crc32", "iter", "maps", "math", "math/big",
	"math/bits", "math/rand/v2", "regexp", "slices", "sort", "strconv", "strings", "time", "unicode", "unicode/utf8",
	"github.com/cespare/xxhash/v2", "go.etcd.io/raft/v3", "go.etcd.io/raft/v3/raftpb", "google.golang.org/protobuf/proto",
}

// impure matches what, in those packages, reads a clock, prints, or draws from
// the global generator.
var impure = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|Tick|After.*|NewTi.*|Local|LoadLocation)|` +
	`fmt\.(Print|Scan).*|rand\.(N|Int.*|Uint.*|.*Float.*|Perm|Shuffle))$`)

// layer is a row of the table. The top one has depth zero.
type layer struct {
	name  string
	depth int
}

func (l layer) pure() bool { return l.name == "pure cores" || l.name == "vocabulary" }

// readLayers returns the layer of each folder that the table names.
func readLayers(t *testing.T) map[string]layer {
	page, err := fs.ReadFile(repository, "docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "\n| layer |")
	table, _, _ = strings.Cut(table, "\n\n")
	layers := map[string]layer{}
	for depth, row := range regexp.MustCompile(`(?m)^\| ([a-z ]+) \|(.*)\|$`).FindAllStringSubmatch(table, -1) {
		for _, name := range regexp.MustCompile("`([a-z0-9/]+)`").FindAllStringSubmatch(row[2], -1) {
			layers[name[1]] = layer{row[1], depth}
		}
	}
	return layers
}

// sources parses the Go files under a folder, for every system, less the tests.
func sources(t *testing.T, dir string, visit func(name string, file *ast.File)) {
	err := fs.WalkDir(repository, dir, func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		if err == nil {
			visit(name, file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func imports(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		paths = append(paths, strings.Trim(spec.Path.Value, `"`))
	}
	return paths
}

// listed returns the nearest folder that the table names, at or above a path under internal.
func listed(layers map[string]layer, name string) (folder string) {
	folder, ok := strings.CutPrefix(strings.TrimPrefix(name, module+"/"), "internal/")
	for ; ok && folder != "."; folder = path.Dir(folder) {
		if _, found := layers[folder]; found {
			return folder
		}
	}
	return ""
}

func TestImportsPointDown(t *testing.T) {
	layers := readLayers(t)
	sources(t, "internal", func(name string, file *ast.File) {
		own := listed(layers, name)
		from, found := layers[own]
		if !found {
			t.Errorf("%s: add its folder to the table of layers in docs/architecture.md", name)
		}
		for _, imported := range imports(file) {
			other := listed(layers, imported)
			to, known := layers[other]
			if known && other != own && (to.depth < from.depth || to == from && to.name == "processes") {
				t.Errorf("%s (%s) imports %s (%s)", name, from.name, other, to.name)
			}
		}
	})
}

func TestPurePackagesTouchNothingOutside(t *testing.T) {
	layers, checked := readLayers(t), 0
	sources(t, ".", func(name string, file *ast.File) {
		if !slices.Contains(purePublic, path.Dir(name)) && !layers[listed(layers, name)].pure() {
			return
		}
		checked++
		for _, imported := range imports(file) {
			if !strings.HasPrefix(imported, module) && !slices.Contains(pureImports, imported) {
				t.Errorf("%s is pure, and imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(file) {
			if what := impurity(node); what != "" {
				t.Errorf("%s is pure, and uses %s", name, what)
			}
		}
	})
	if checked == 0 {
		t.Error("the table names no pure package")
	}
}

func impurity(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "a goroutine"
	case *ast.ChanType:
		return "a channel"
	case *ast.SelectorExpr:
		if x, ok := node.X.(*ast.Ident); ok {
			return impure.FindString(x.Name + "." + node.Sel.Name)
		}
	}
	return ""
}

// Callers of the client should not have to build the servers' dependencies.
func TestClientStandsAlone(t *testing.T) {
	for _, dir := range []string{"client", "internal/transport/dial"} {
		sources(t, dir, func(name string, file *ast.File) {
			for _, imported := range imports(file) {
				host, _, _ := strings.Cut(imported, "/")
				if strings.Contains(host, ".") && !strings.HasSuffix(imported, "/cellgate/internal/transport/dial") {
					t.Errorf("%s imports %s", name, imported)
				}
			}
		})
	}
}
