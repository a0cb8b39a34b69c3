package rollout_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// buildBadProgram builds one in which every write panics.
func buildBadProgram(t *testing.T) string {
	dir, source := t.TempDir(), must(filepath.Abs("../../wallet/machine.go"))
	patched, overlay, program := filepath.Join(dir, "machine.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "cellgate")
	text := regexp.MustCompile(`func \(m \*Machine\) Execute\(.*`).ReplaceAll(must(os.ReadFile(source)), []byte(`$0; panic("a bad build")`))
	replace := must(json.Marshal(map[string]any{"Replace": map[string]string{source: patched}}))
	if err := errors.Join(os.WriteFile(patched, text, 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", program, "../../cmd/cellgate").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

func TestAProgramWhoseWritesPanicMeetsOnlyTheCanaryCells(t *testing.T) {
	present := labtest.Binary(t)
	bad := buildBadProgram(t)
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	info := must(l.Info())
	write := func(account string) bool {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPut, info.Gateways()[0].URL+"/v1/accounts/"+account, nil))
		req.Header.Set("Authorization", "Bearer "+info.Token)
		resp, err := http.DefaultClient.Do(req)
		return err == nil && resp.Body.Close() == nil && resp.StatusCode < http.StatusBadRequest
	}
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	accounts := info.Regions.Accounts("user-")
	for _, account := range accounts {
		callers.Go(func() {
			for range clock.Every(t.Context(), time.Second) {
				write(account)
			}
		})
	}

	restart := func(program string) string {
		return fmt.Sprintf("%q lab restart $CELLGATE_NODE --program %q --dir %q", present, program, l.Dir())
	}
	out, err := exec.CommandContext(t.Context(), present, "rollout", "--run", restart(bad), "--undo", restart(present), "--canary", "5,6", "--bake", "10m", "--dir", l.Dir()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "has been undone") {
		t.Fatalf("the rollout ended with %v:\n%s", err, out)
	}

	var panicked []cell.ID
	for _, n := range info.Nodes {
		for line := range strings.Lines(string(must(os.ReadFile(n.Log)))) {
			var entry struct{ Cell cell.ID }
			if strings.Contains(line, "a bad build") && json.Unmarshal([]byte(line), &entry) == nil {
				panicked = append(panicked, entry.Cell)
			}
		}
	}
	client := must(admin.NewClient(must(l.Config())))
	defer client.Close()
	leader := must(client.LeaderStatus(t.Context()))
	// On a starved machine other stores may be taken for failed, and no hold keeps their cells from the canary then.
	canary, exposed := regexp.MustCompile(`Wave 1 of \d+: (\S+)`).FindSubmatch(out)[1], map[cell.ID]bool{5: true, 6: true}
	faults := []failover.Cause{"site_dead", "store_dead", "store_stalled", "store_slow", "link_cut"}
	for _, e := range must(client.Events(t.Context(), 0)) {
		if e.Cell != nil && slices.Contains(faults, e.Cause) && e.Store != string(canary) {
			exposed[*e.Cell] = true
		}
	}
	t.Logf("%d cells were the canary's or failed over", len(exposed))
	if len(panicked) == 0 || slices.ContainsFunc(panicked, func(id cell.ID) bool { return !exposed[id] }) {
		t.Errorf("the bad program wrote to the cells %v:\n%s", panicked, out)
	}
	if len(leader.Holds) > 0 {
		t.Errorf("holds are left: %v", leader.Holds)
	}
	traffic := must(client.Traffic(t.Context(), leader.Member, time.Time{}))
	if !slices.ContainsFunc(traffic.Samples, func(s admin.Sample) bool { return s.FailedByCell[5]+s.FailedByCell[6] > 0 }) {
		t.Errorf("no failure was put down to a canary cell:\n%s", out)
	}
	for deadline := time.Now().Add(time.Minute); !write(accounts[5]) || !write(accounts[6]); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the canary cells still take no writes")
		}
	}
}
