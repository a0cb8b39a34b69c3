package main

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

//go:embed mutants.txt
var protocolText string

var mutantsText = protocolText + walletText

// mutant is the product without one rule.
type mutant struct {
	name string
	// harmless says that it removes no rule, and must not be caught.
	harmless bool
	edits    []edit
}

type edit struct {
	file     string
	old, new []string
}

// parse reads the format that mutants.txt describes.
func parse(text string) ([]*mutant, error) {
	var (
		mutants []*mutant
		m       *mutant
		file    string
		last    string
	)
	for i, line := range strings.Split(text, "\n") {
		sign, rest, _ := strings.Cut(line, " ")
		switch {
		case sign == "" || sign == "#":
		case sign == "==" || sign == "~~":
			m, file = &mutant{name: rest, harmless: sign == "~~"}, ""
			mutants = append(mutants, m)
		case sign == "@" && m != nil:
			file = rest
		case sign == "-" && file != "":
			if last != "-" {
				m.edits = append(m.edits, edit{file: file})
			}
			e := &m.edits[len(m.edits)-1]
			e.old = append(e.old, regexp.QuoteMeta(rest))
		case sign == "+" && (last == "-" || last == "+"):
			e := &m.edits[len(m.edits)-1]
			e.new = append(e.new, rest)
		default:
			return nil, fmt.Errorf("line %d is out of place: %q", i+1, line)
		}
		last = sign
	}
	return mutants, nil
}

// apply returns the changed files by path. internal is that folder of the repository.
func (m *mutant) apply(internal string) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range m.edits {
		path := filepath.Join(internal, e.file)
		if files[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(source)
		}
		old := regexp.MustCompile(strings.Join(e.old, `\n\t*`))
		if n := len(old.FindAllString(files[path], -1)); n != 1 {
			return nil, fmt.Errorf("mutant %s: %s has %d matches for `%s`; bring mutants.txt in step with it", m.name, e.file, n, old)
		}
		files[path] = old.ReplaceAllLiteralString(files[path], strings.Join(e.new, "\n"))
	}
	return files, nil
}
