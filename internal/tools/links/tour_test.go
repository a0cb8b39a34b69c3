package links_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	tourStep     = regexp.MustCompile(`(?m)^(\d+\. |\| |#)`)
	tourFile     = regexp.MustCompile("`([\\w/]+\\.go)`")
	tourFunction = regexp.MustCompile("`([\\w.]+)\\(\\)`")
	method       = regexp.MustCompile(`\w+\.\w+`)
)

// functionsIn lists the functions of a file that the tour names, with methods as "Type.method".
func functionsIn(t *testing.T, name string) (names []string) {
	if !strings.HasPrefix(name, "wallet/") {
		name = "internal/" + name
	}
	source, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatalf("docs/tour.md: %v", err)
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range file.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && f.Recv == nil {
			names = append(names, f.Name.Name)
		} else if ok {
			names = append(names, strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")+"."+f.Name.Name)
		}
	}
	return names
}

func TestTheToursFunctionsAreInTheFilesThatItNames(t *testing.T) {
	var named []string
	for _, step := range tourStep.Split(prose(t, "docs/tour.md"), -1) {
		var declared []string
		for _, m := range tourFile.FindAllStringSubmatch(step, -1) {
			declared = append(declared, functionsIn(t, m[1])...)
		}
		for _, m := range tourFunction.FindAllStringSubmatch(step, -1) {
			named = append(named, m[1])
			if !slices.Contains(declared, m[1]) {
				t.Errorf("docs/tour.md: %s is not in %v", m[1], tourFile.FindAllString(step, -1))
			}
		}
	}
	if len(named) < 40 {
		t.Errorf("found only %d functions", len(named))
	}
	page, err := fs.ReadFile(repository, "docs/tour.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, diagram := range codeBlock.FindAllString(string(page), -1) {
		for _, name := range method.FindAllString(diagram, -1) {
			if !slices.Contains(named, name) {
				t.Errorf("docs/tour.md: a diagram has %s, which no step names", name)
			}
		}
	}
}
