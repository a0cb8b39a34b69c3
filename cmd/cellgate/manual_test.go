package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The manual is read by people who paste from it.

var (
	shellBlock = regexp.MustCompile("(?ms)^```sh\n(.*?)^```")
	shellWord  = regexp.MustCompile(`"[^"]*"|'[^']*'|\S+`)
)

func readPage(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("../..", name))
	noError(t, err)
	return string(text)
}

func eachPage(t *testing.T, visit func(name, text string)) {
	t.Helper()
	pages, err := filepath.Glob("../../docs/*.md")
	noError(t, err)
	for _, page := range append(pages, "../../README.md") {
		name := strings.TrimPrefix(page, "../../")
		visit(name, readPage(t, name))
	}
}

// parseLine finds a line's command, and holds its flags and arguments to that.
func parseLine(line string) (*cobra.Command, error) {
	cmd, args, err := rootCommand().Find(shellWord.FindAllString(line, -1))
	if err != nil {
		return nil, err
	}
	if err := cmd.ParseFlags(args); err != nil {
		return nil, err
	}
	if cmd.HasSubCommands() && cmd.Flags().NArg() > 0 {
		return nil, fmt.Errorf("unknown command %q", cmd.Flags().Arg(0))
	}
	if err := cmd.ValidateRequiredFlags(); err != nil {
		return nil, err
	}
	return cmd, cmd.ValidateArgs(cmd.Flags().Args())
}

func TestTheManualsCommandsParseAndNameACluster(t *testing.T) {
	call, checked := regexp.MustCompile(`\bcellgate ([a-z][^#|&>)\n]*)`), 0
	eachPage(t, func(name, text string) {
		for _, block := range shellBlock.FindAllStringSubmatch(text, -1) {
			for _, line := range call.FindAllStringSubmatch(block[1], -1) {
				checked++
				cmd, err := parseLine(line[1])
				if err != nil {
					t.Errorf("%s: %s: %v", name, line[0], err)
					continue
				}
				flags := cmd.Flags()
				offline := flags.Changed("merge") || cmd.Name() == "import" && flags.Changed("dry-run")
				if flags.Lookup("config") != nil && !flags.Changed("config") && !flags.Changed("dir") && !offline {
					t.Errorf("%s: %s names no cluster", name, line[0])
				}
			}
		}
	})
	if checked < 30 {
		t.Errorf("found only %d commands", checked)
	}
}

// A sentence may leave out the program, the arguments and the cluster, but what it names must exist.
func TestTheManualsSentencesNameRealCommandsAndFlags(t *testing.T) {
	var anyTakes func(cmd *cobra.Command, flag string) bool
	anyTakes = func(cmd *cobra.Command, flag string) bool {
		for _, sub := range cmd.Commands() {
			if anyTakes(sub, flag) {
				return true
			}
		}
		return cmd.Flag(flag) != nil || flag == "help"
	}
	root := rootCommand()
	span, flag := regexp.MustCompile("`(cellgate )?([^`\n]+)`"), regexp.MustCompile(`--([a-z][a-z0-9-]*)`)
	eachPage(t, func(name, text string) {
		for _, m := range span.FindAllStringSubmatch(shellBlock.ReplaceAllString(text, ""), -1) {
			cmd, rest, _ := root.Find(strings.Fields(m[2])) // What is no command finds the root.
			if m[1] != "" && cmd.HasSubCommands() && len(rest) > 0 && regexp.MustCompile(`^[a-z]`).MatchString(rest[0]) {
				t.Errorf("%s: %s is no command", name, m[0])
			}
			for _, f := range flag.FindAllStringSubmatch(m[2], -1) {
				if !anyTakes(cmd, f[1]) {
					t.Errorf("%s: %s: no such flag %s", name, m[0], f[0])
				}
			}
		}
	})
}

// paste runs, in dir, the block of a page that has some text in it.
func paste(t *testing.T, page, having, dir string, edits *strings.Replacer) string {
	t.Helper()
	for _, block := range shellBlock.FindAllStringSubmatch(readPage(t, page), -1) {
		if strings.Contains(block[1], having) {
			shell := exec.CommandContext(t.Context(), "sh", "-ec", edits.Replace(block[1]))
			shell.Dir = dir
			out, err := shell.CombinedOutput()
			if err != nil {
				t.Fatalf("%s: %v\n%s", page, err, out)
			}
			return string(out)
		}
	}
	t.Fatalf("%s has no block with %q", page, having)
	return ""
}

func needTools(t *testing.T, tools ...string) {
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s on PATH", tool)
		}
	}
}

func TestTheReadmesLabTakesADepositThroughACut(t *testing.T) {
	t.Setenv(long.Variable, "1") // The quick tests include this one lab.
	needTools(t, "curl", "jq")
	edits := strings.NewReplacer("go build ./cmd/cellgate", "cp "+labtest.Binary(t)+" cellgate", "/tmp/lab", labtest.Dir(t))
	out := paste(t, "README.md", "lab up", t.TempDir(), edits)
	if !strings.Contains(out, `"kind":"deposit","amount":500,"balance":500`) {
		t.Errorf("no deposit in:\n%s", out)
	}
}

func TestTheClientCanBeHadAsItsPageSays(t *testing.T) {
	long.Processes(t)
	clone, err := filepath.Abs("../..")
	noError(t, err)
	dir := t.TempDir()
	program := fmt.Sprintf("package main\n\nimport %q\n\nfunc main() { println(client.NewKey()) }\n", "github.com/ferrowise/cellgate/client")
	noError(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(program), 0o600))
	noError(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module shop\n"), 0o600))
	paste(t, "docs/client.md", "go mod", dir, strings.NewReplacer("$CLONE", clone))
	build := exec.CommandContext(t.Context(), "go", "build")
	build.Dir = dir
	out, err := build.CombinedOutput()
	if err != nil {
		t.Errorf("go build: %v\n%s", err, out)
	}
}
