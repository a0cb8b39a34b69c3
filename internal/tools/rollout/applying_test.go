package rollout

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// applied is what `apply --json` prints.
type applied struct {
	Committed bool
	Copies    []config.Copy
}

// writeSites leaves the file of sites in a folder.
func (c *cluster) writeSites(dir string) {
	var tree any
	text, err := yaml.Marshal(c.spec)
	c.must(errors.Join(err, yaml.Unmarshal(text, &tree)))
	text, err = yaml.Marshal(pruned(tree))
	c.must(errors.Join(err, os.WriteFile(filepath.Join(dir, "sites.yaml"), text, 0o600)))
}

// pruned leaves out the keys that an operator would not write.
func pruned(tree any) any {
	switch v := tree.(type) {
	case []any:
		for i := range v {
			v[i] = pruned(v[i])
		}
		if len(v) == 0 {
			return nil
		}
	case map[string]any:
		maps.DeleteFunc(v, func(_ string, value any) bool { return pruned(value) == nil })
		if len(v) == 0 {
			return nil
		}
	default:
		if v == nil || reflect.ValueOf(v).IsZero() {
			return nil
		}
	}
	return tree
}

func flagsOf(changes config.Changes) (flags []string) {
	for flag, given := range map[string]bool{"--new-ca": changes.NewCA, "--renew-certs": changes.RenewCerts, "--retire-ca": changes.RetireCA} {
		if given {
			flags = append(flags, flag)
		}
	}
	for flag, kinds := range map[string][]config.TokenKind{"--rotate-token": changes.RotateTokens, "--retire-token": changes.RetireTokens} {
		for _, kind := range kinds {
			flags = append(flags, flag, string(kind))
		}
	}
	return flags
}

// tryApply runs the command on a folder and its file of sites. Any goroutine may call it.
func (c *cluster) tryApply(dir string, flags ...string) (report applied, code int, complaint string) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(c.Context(), c.binary, append([]string{"apply", filepath.Join(dir, "sites.yaml"), "--dir", dir, "--json", "--timeout", patience.String()}, flags...)...)
	cmd.Stderr = &stderr
	out, _ := cmd.Output() // The exit code says it.
	if err := json.Unmarshal(out, &report); err != nil && cmd.ProcessState.Success() {
		c.Errorf("apply printed %q", out)
	}
	return report, cmd.ProcessState.ExitCode(), stderr.String()
}

// apply runs it on the cluster's own folder, and copies the files that it lists.
func (c *cluster) apply(flags ...string) applied {
	c.Helper()
	c.writeSites(c.cfg.KeyDir)
	report, code, complaint := c.tryApply(c.cfg.KeyDir, flags...)
	if code != 0 {
		c.Fatalf("apply %q exited with %d: %s", flags, code, complaint)
	}
	c.useFolder(c.cfg.KeyDir)
	for _, one := range report.Copies {
		for _, file := range one.Files {
			c.put(one.Host, filepath.Join(c.cfg.KeyDir, file))
		}
		c.reload(one.Host)
	}
	return report
}

func (c *cluster) useFolder(dir string) {
	var err error
	c.cfg, err = config.Load(filepath.Join(dir, config.FileName))
	c.must(err)
}

// refuses demands that apply is refused, and leaves the folder's configuration as it was.
func (c *cluster) refuses(dir, want string) {
	c.Helper()
	c.writeSites(dir)
	before, err1 := os.ReadFile(filepath.Join(dir, config.FileName))
	_, code, complaint := c.tryApply(dir)
	after, err2 := os.ReadFile(filepath.Join(dir, config.FileName))
	c.must(errors.Join(err1, err2))
	if code != 3 || !strings.Contains(complaint, want) || !bytes.Equal(before, after) {
		c.Fatalf("apply exited with %d, and should refuse with %q and write nothing: %s", code, want, complaint)
	}
}
