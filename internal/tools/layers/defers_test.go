package layers_test

import (
	"go/ast"
	"go/parser"
	"go/types"
	"regexp"
	"testing"
)

// waits matches the calls that wait for other goroutines: a group's Wait, and the Close of the parts of a node that have some.
var waits = regexp.MustCompile(`\.Wait$|\b(net|peers|engine|backfill|auditor)\.Close$`)

// deferredWaits lists the waits that a panic would run on its way out. Those that it waits for may never
// end, or may need a lock that it holds. The process then lives on, beats, does no work and is never restarted.
func deferredWaits(root ast.Node) (calls []string) {
	for node := range ast.Preorder(root) {
		deferred, ok := node.(*ast.DeferStmt)
		if !ok {
			continue
		}
		for inner := range ast.Preorder(deferred) {
			if call, ok := inner.(*ast.CallExpr); ok && waits.MatchString(types.ExprString(call.Fun)) {
				calls = append(calls, types.ExprString(call))
			}
		}
	}
	return calls
}

func TestNoPanicWaitsForOtherGoroutines(t *testing.T) {
	sources(t, ".", func(name string, file *ast.File) {
		for _, call := range deferredWaits(file) {
			t.Errorf("%s: %s is deferred, so a panic could hang in it; call it on the way to the return", name, call)
		}
	})
}

func TestDeferredWaitsAreFound(t *testing.T) {
	for statement, want := range map[string]int{
		"wg.Wait()":                              0,
		"defer file.Close()":                     0,
		"defer wg.Wait()":                        1,
		"defer func() { err = s.net.Close() }()": 1,
	} {
		body, err := parser.ParseExpr("func() {" + statement + "}")
		if err != nil {
			t.Fatal(err)
		}
		if got := deferredWaits(body); len(got) != want {
			t.Errorf("%s: found %v, want %d", statement, got, want)
		}
	}
}
