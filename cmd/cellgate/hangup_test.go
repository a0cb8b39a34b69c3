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
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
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

func TestAHangupAtTheFirstInstantEndsNoNode(t *testing.T) {
	long.Test(t)
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the node would inherit nohup")
	}
	if knownbug.Shows(t, `signal: hangup`) {
		return
	}
	for range 20 {
		n := newLoneNode(t, "a-controller")
		cmd := exec.CommandContext(t.Context(), labtest.Binary(t), "controller", "--config", n.path, "--name", n.self.Name)
		noError(t, cmd.Start())
		noError(t, cmd.Process.Signal(syscall.SIGHUP))
		stop := time.AfterFunc(time.Second, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })
		err := cmd.Wait()
		stop.Stop()
		if cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGHUP {
			t.Fatal(err)
		}
	}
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
