package layers_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"testing"
)

// hiddenEffects counts the if and switch statements whose header begins with anything but a
// declaration. A reader who skims such a header sees a test, and misses the assignment or the call.
func hiddenEffects(root ast.Node) (n int) {
	for node := range ast.Preorder(root) {
		var init ast.Stmt
		switch node := node.(type) {
		case *ast.IfStmt:
			init = node.Init
		case *ast.SwitchStmt:
			init = node.Init
		case *ast.TypeSwitchStmt:
			init = node.Init
		}
		if assign, ok := init.(*ast.AssignStmt); init != nil && (!ok || assign.Tok != token.DEFINE) {
			n++
		}
	}
	return n
}

func TestHeadersHideNoSideEffects(t *testing.T) {
	sources(t, ".", func(name string, file *ast.File) {
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && hiddenEffects(f) > 0 {
				t.Errorf("%s: %s assigns or calls in the header of an if or a switch; give that a line of its own", name, f.Name)
			} else if !ok && hiddenEffects(decl) > 0 {
				t.Errorf("%s: a function literal assigns or calls in the header of an if or a switch", name)
			}
		}
	})
}

func TestHiddenEffectsAreFound(t *testing.T) {
	for statement, want := range map[string]int{
		"if x := f(); x {}":         0,
		"if x {}":                   0,
		"if x = f(); x {}":          1,
		"if f(); x {}":              1,
		"if x {} else if n++; y {}": 1,
		"switch n -= 2; {}":         1,
		"switch f(); x.(type) {}":   1,
	} {
		body, err := parser.ParseExpr("func() {" + statement + "}")
		if err != nil {
			t.Fatal(err)
		}
		if got := hiddenEffects(body); got != want {
			t.Errorf("%s: found %d, want %d", statement, got, want)
		}
	}
}
