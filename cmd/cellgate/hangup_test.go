package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// hangUpEarly sends a SIGHUP once the runtime says that it has initialised the wallet, which is long before main.
func hangUpEarly(t *testing.T, cmd *exec.Cmd, start func()) {
	trace, w, err := os.Pipe()
	noError(t, err)
	t.Cleanup(func() { _ = trace.Close() })
	cmd.Env, cmd.Stderr = append(os.Environ(), "GODEBUG=inittrace=1"), w
	start()
	noError(t, w.Close())
	for lines := bufio.NewScanner(trace); !strings.Contains(lines.Text(), "cellgate/wallet "); {
		if !lines.Scan() {
			t.Fatal("the trace has no line for the wallet")
		}
	}
	noError(t, cmd.Process.Signal(syscall.SIGHUP))
	go func() { _, _ = io.Copy(io.Discard, trace) }()
}

func TestAHangupBeforeMainEndsNoNode(t *testing.T) {
	n := newLoneNode(t, "a-controller")
	hangUpEarly(t, n.cmd, n.start)
	n.serves()
	n.stops()
}

func TestAHangupStillEndsACommand(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the command would inherit nohup")
	}
	waits := filepath.Join(t.TempDir(), "cluster.yaml")
	noError(t, syscall.Mkfifo(waits, 0o600))
	cmd := exec.CommandContext(t.Context(), labtest.Binary(t), "status", "--config", waits)
	hangUpEarly(t, cmd, func() { noError(t, cmd.Start()) })
	if err := cmd.Wait(); cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGHUP {
		t.Errorf("it ended with %v", err)
	}
}
