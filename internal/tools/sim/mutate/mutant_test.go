package main

import (
	"go/parser"
	"go/token"
	"testing"
)

// TestMutantsApply keeps mutants.txt in step with the code. Running them takes
// too long for go test.
func TestMutantsApply(t *testing.T) {
	mutants, err := parse(mutantsText)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range mutants {
		files, err := m.apply("../../..")
		if err != nil || len(files) == 0 {
			t.Errorf("%s changes nothing: %v", m.name, err)
		}
		for path, source := range files {
			if _, err := parser.ParseFile(token.NewFileSet(), path, source, 0); err != nil {
				t.Errorf("%s: %v", m.name, err)
			}
		}
	}
}

func TestParseRefusesStrayLines(t *testing.T) {
	for _, text := range []string{"- a", "== m\n- a", "== m\n@ f\n+ b", "== m\nwords"} {
		if _, err := parse(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
