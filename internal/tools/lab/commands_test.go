package lab_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/wallet"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// shell runs the program in a folder, as a user would.
type shell struct {
	*testing.T
	program, folder string
	// lab is the value of --dir, relative to the folder.
	lab string
}

func (s *shell) try(line string) (stdout []byte, code int) {
	cmd := exec.CommandContext(s.Context(), s.program, strings.Fields(strings.ReplaceAll(line, "DIR", s.lab))...)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Stderr = s.folder, &stderr
	stdout, err := cmd.Output()
	if err != nil {
		s.Logf("cellgate %s: %v\n%s", line, err, &stderr)
	}
	return stdout, cmd.ProcessState.ExitCode()
}

func (s *shell) run(line string) []byte {
	s.Helper()
	stdout, code := s.try(line)
	if code != 0 {
		s.Fatalf("cellgate %s: exit code %d", line, code)
	}
	return stdout
}

func (s *shell) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shell) info() (info lab.Info) {
	s.Helper()
	s.check(json.Unmarshal(s.run("lab info --dir DIR"), &info))
	return info
}

func (s *shell) node(name string) lab.Node {
	nodes := s.info().Nodes
	return nodes[slices.IndexFunc(nodes, func(n lab.Node) bool { return n.Name == name })]
}

func (s *shell) expectDown(want ...string) {
	s.Helper()
	var down []string
	for _, n := range s.info().Nodes {
		if n.PID == 0 {
			down = append(down, n.Name)
		}
	}
	if !slices.Equal(down, want) {
		s.Fatalf("the nodes that are down are %v, want %v", down, want)
	}
}

// awaitStatus waits until status passes a test.
func (s *shell) awaitStatus(what string, test func(*admin.Status) bool) {
	s.Helper()
	for start := time.Now(); time.Since(start) < check.Bound; time.Sleep(100 * time.Millisecond) {
		if test(s.status()) {
			return
		}
	}
	s.Fatalf("waited %v for %s:\n%s\n%s", check.Bound, what, s.run("status --dir DIR"), s.run("cell show 2 --dir DIR"))
}

func (s *shell) status() (status *admin.Status) {
	s.Helper()
	s.check(json.Unmarshal(s.run("status --json --dir DIR"), &status))
	return status
}

// awaitServingWithout waits until every cell serves, with no part of its pair in a site.
func (s *shell) awaitServingWithout(site string) {
	s.Helper()
	s.awaitStatus("the cells to leave site "+site, func(status *admin.Status) bool {
		return status.Serving() && !slices.ContainsFunc(status.Cells, func(c admin.Cell) bool { return c.Home == site || c.Standby == site })
	})
}

// request calls site a's gateway, and returns the balance in the answer.
func (s *shell) request(ctx context.Context, method, path, key, body string) (int64, error) {
	info := s.info()
	request, err := http.NewRequestWithContext(ctx, method, info.Gateways()[0].URL+path, strings.NewReader(body))
	s.check(err)
	request.Header.Set("Authorization", "Bearer "+info.Token)
	request.Header.Set("Idempotency-Key", key)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	var answer struct{ Balance int64 }
	if response.StatusCode != http.StatusOK || json.Unmarshal(text, &answer) != nil {
		return 0, fmt.Errorf("%s %s: %s %s", method, path, response.Status, text)
	}
	return answer.Balance, nil
}

// deposit adds 1 to user-0, and checks the balance that results.
func (s *shell) deposit(want int64) {
	s.Helper()
	got, err := s.request(s.Context(), http.MethodPost, "/v1/accounts/user-0/deposits", fmt.Sprint(want), `{"amount":1}`)
	if err != nil || got != want {
		s.Fatalf("the balance after a deposit is %d, %v; want %d", got, err, want)
	}
}

func TestCommands(t *testing.T) {
	s := &shell{T: t, program: labtest.Binary(t), lab: "lab"}
	labtest.Reserve(t)
	s.folder = t.TempDir()
	t.Cleanup(func() {
		if l, err := lab.Open(filepath.Join(s.folder, s.lab)); err == nil {
			s.check(l.Down())
		}
	})
	balance := wallet.SeedSpec{Users: 500, Entries: 2000}.Balance(0)
	s.run("lab seed --users 500 --entries 2000 --stores 1 --gateways 1 --dir DIR")
	s.run("lab --dir DIR up")
	s.expectDown()
	s.deposit(balance + 1)
	url := s.node("gateway-a1").URL

	for _, line := range []string{"cut f", "cut a a", "cut a --one-way", "kill store-a9", "kill", "up --stores 0", "push --block", "seed --users 5"} {
		if _, code := s.try("lab " + line + " --dir DIR"); code != 2 {
			t.Errorf("lab %s: exit code %d, want 2", line, code)
		}
	}

	t.Log("a cut outlasts the restart of its site, and a store returns with no disk")
	s.run("lab cut --dir DIR c")
	s.awaitServingWithout("c")
	s.deposit(balance + 2)
	s.run("lab kill c --dir DIR")
	s.expectDown("controller-c", "store-c1", "gateway-c1")
	s.check(os.RemoveAll(s.node("store-c1").DataDir))
	s.run("lab start c --dir DIR")
	s.expectDown()
	response, err := http.Get(s.node("gateway-c1").URL + "/readyz")
	s.check(err)
	if s.check(response.Body.Close()); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a gateway behind the cut answers readyz with %s", response.Status)
	}
	s.run("lab heal --dir DIR")

	t.Log("a paused node answers nothing")
	s.run("lab pause gateway-a1 --dir DIR")
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := s.request(brief, http.MethodGet, "/v1/accounts/user-0", "", ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a paused gateway: %v", err)
	}
	s.run("lab resume gateway-a1 --dir DIR")
	s.deposit(balance + 3)

	t.Log("up completes a lab that is partly down, and returns with no cell in mid-move")
	s.run("lab stop gateway-b1 --dir DIR")
	s.expectDown("gateway-b1")
	s.awaitStatus("a cell to start moving back", func(status *admin.Status) bool { return !status.Serving() })
	s.run("lab up --dir DIR")
	s.expectDown()
	if status := s.status(); !status.Serving() {
		t.Errorf("only %d cells serve after up", status.Count(cell.Serving))
	}
	s.run("cell move 7 --home b --no-wait --dir DIR")
	if holds := s.status().Holds; len(holds) > 0 {
		t.Errorf("up left holds: %+v", holds)
	}

	t.Log("the data and the addresses outlast down, and a move of the folder")
	s.run("lab pause e --dir DIR")
	s.run("lab down --dir DIR")
	if i := slices.IndexFunc(s.info().Nodes, func(n lab.Node) bool { return n.PID != 0 }); i >= 0 {
		t.Errorf("%s survived down", s.info().Nodes[i].Name)
	}
	s.check(os.Rename(filepath.Join(s.folder, s.lab), filepath.Join(s.folder, "moved")))
	s.lab = "moved"
	s.run("lab up --dir DIR")
	if got := s.node("gateway-a1").URL; got != url {
		t.Errorf("the gateway moved from %s to %s", url, got)
	}
	s.deposit(balance + 4)
}

func TestUpSaysWhatItWaitsForAndLeavesTheLabUpWhenAStoreStops(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Sites: 3})
	s := &shell{t, labtest.Binary(t), l.Dir(), "."}
	// Restarted stores reopen their cells by failing over, which this keeps them from.
	s.run("hold --failover --reason test --dir DIR")
	s.check(l.Down())
	var said string
	_, err := lab.Up(t.Context(), l.Dir(), lab.Options{Binary: s.program, Progress: func(step string) {
		if strings.HasPrefix(step, "still waiting: ") && strings.Contains(step, "take no writes") {
			said = step
			s.check(l.Kill("store-a1"))
		}
	}})
	if said == "" || err == nil || !strings.Contains(err.Error(), "store-a1") || !strings.Contains(err.Error(), "left up") {
		t.Errorf("Up said %q, and returned %v", said, err)
	}
	s.expectDown("store-a1")
}
