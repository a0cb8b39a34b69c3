package layers_test

import (
	"go/ast"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// dependencies lists a package of the module, and all of the module's that it is built from.
func dependencies(t *testing.T, dir string) (ours []string) {
	out, err := exec.Command("go", "list", "-deps", module+dir).Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range strings.Fields(string(out)) {
		if rest, ok := strings.CutPrefix(name, module); ok {
			ours = append(ours, rest)
		}
	}
	return ours
}

// Package cli is all that another application's program has of Cellgate: every role and command.
func TestNoServerImportsTheWallet(t *testing.T) {
	all := slices.Concat(dependencies(t, "/cli"), dependencies(t, "/appkit"))
	for _, role := range []string{"gateway", "router", "store", "controller"} {
		if !slices.ContainsFunc(all, func(name string) bool { return strings.HasSuffix(name, "/"+role) }) {
			t.Errorf("cli has no %s", role)
		}
	}
	for _, name := range all {
		if strings.HasPrefix(name, "/wallet") || name == "/client" {
			t.Errorf("every application's program has %s", name)
		}
	}
}

func TestApplicationsHaveNoSpecialAccess(t *testing.T) {
	for _, dir := range []string{"wallet", "appkit", "outbox"} {
		sources(t, dir, func(name string, file *ast.File) {
			// The importer is an operator's tool, and reads the cluster's configuration.
			if strings.HasPrefix(name, "wallet/importer/") {
				return
			}
			for _, imported := range imports(file) {
				if strings.HasPrefix(imported, internal) || imported == module+"/wallet/importer" {
					t.Errorf("%s imports %s", name, imported)
				}
			}
		})
	}
}
