package main

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// loneNode is one process of a cluster whose other nodes do not run.
type loneNode struct {
	*testing.T
	cmd     *exec.Cmd
	cfg     *config.Cluster
	path    string
	self    config.Node
	metrics string
	ended   chan error
}

// newLoneNode prepares a process that may open 256 files.
func newLoneNode(t *testing.T, name string) *loneNode {
	n := &loneNode{T: t, metrics: configtest.FreeAddress(t), ended: make(chan error, 1)}
	n.cfg, n.path = configtest.New(t, 1, 1)
	n.self, _ = n.cfg.Named(name)
	n.cmd = exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 256; exec "$@"`, "sh",
		labtest.Binary(t), string(n.self.Role), "--config", n.path, "--name", name, "--metrics", n.metrics)
	return n
}

func (n *loneNode) start() {
	noError(n.T, n.cmd.Start())
	go func() { n.ended <- n.cmd.Wait() }()
}

// serves waits until the node's metrics and its HTTP API both answer.
func (n *loneNode) serves() {
	n.Helper()
	client, err := n.cfg.HTTPClient(n.self.Role)
	noError(n.T, err)
	client.Timeout = 2 * time.Second
	defer client.CloseIdleConnections()
	for _, url := range []string{"http://" + n.metrics + "/metrics", n.cfg.URL(n.self) + "/"} {
		for deadline := time.Now().Add(8 * time.Second); ; time.Sleep(20 * time.Millisecond) {
			var answer *http.Response
			if answer, err = client.Get(url); err == nil {
				noError(n.T, answer.Body.Close())
				break
			}
			if time.Now().After(deadline) {
				n.Fatal(err)
			}
		}
	}
}

func (n *loneNode) exit() error {
	select {
	case err := <-n.ended:
		return err
	case <-time.After(30 * time.Second):
		n.Fatal("the node does not end")
		return nil
	}
}

func (n *loneNode) stops() {
	n.Helper()
	noError(n.T, n.cmd.Process.Signal(syscall.SIGTERM))
	noError(n.T, n.exit())
}

// fullPipe returns a pipe that takes nothing more, and the end that nobody reads.
func fullPipe(t *testing.T) (r, w *os.File) {
	r, w, err := os.Pipe()
	noError(t, err)
	t.Cleanup(func() { _, _ = r.Close(), w.Close() })
	noError(t, w.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := w.Write(make([]byte, 4<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the pipe did not fill: %v", err)
	}
	return r, w
}

func TestALogThatNobodyReadsStopsNoNode(t *testing.T) {
	for _, name := range []string{"a-gateway-1", "a-controller"} {
		for _, reader := range []string{"stalled", "gone"} {
			t.Run(name+" "+reader, func(t *testing.T) {
				t.Parallel()
				n := newLoneNode(t, name)
				r, w := fullPipe(t)
				if n.cmd.Stderr = w; reader == "gone" {
					noError(t, r.Close())
				}
				n.start()
				n.serves()
				n.stops()
			})
		}
	}
	t.Run("a node that fails still ends", func(t *testing.T) {
		t.Parallel()
		n := newLoneNode(t, "a-store-1")
		_, n.cmd.Stderr = fullPipe(t)
		noError(t, os.Remove(n.path))
		n.start()
		if _ = n.exit(); n.cmd.ProcessState.ExitCode() != 1 {
			t.Errorf("it ended with %v", n.cmd.ProcessState)
		}
	})
}

// fullSocket returns a socket like the journal's that takes nothing more.
func fullSocket(t *testing.T) *os.File {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	noError(t, err)
	r, w := os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
	t.Cleanup(func() { _, _ = r.Close(), w.Close() })
	noError(t, syscall.SetNonblock(ends[1], true))
	for err == nil {
		_, err = syscall.Write(ends[1], make([]byte, 4096))
	}
	noError(t, syscall.SetNonblock(ends[1], false))
	return w
}

// Go's runtime takes SIGABRT as it does a panic: it stops everything, writes the stacks and exits with 2.
func TestANodeThatCrashesEndsWhoeverReadsItsLog(t *testing.T) {
	crash := func(t *testing.T, log io.Writer) {
		t.Parallel()
		n := newLoneNode(t, "a-controller")
		n.cmd.Stderr = log
		n.start()
		n.serves()
		noError(t, n.cmd.Process.Signal(syscall.SIGABRT))
		if _ = n.exit(); n.cmd.ProcessState.ExitCode() != 2 {
			t.Errorf("it ended with %v", n.cmd.ProcessState)
		}
	}
	t.Run("a full socket", func(t *testing.T) { crash(t, fullSocket(t)) })
	t.Run("a full pipe", func(t *testing.T) {
		_, w := fullPipe(t)
		crash(t, w)
		flags, err := unix.FcntlInt(w.Fd(), unix.F_GETFL, 0)
		if noError(t, err); flags&unix.O_NONBLOCK != 0 && runtime.GOOS == "linux" {
			t.Error("the pipe's other writers would no longer wait for room")
		}
	})
	t.Run("a reader", func(t *testing.T) {
		var log strings.Builder
		crash(t, &log)
		if !regexp.MustCompile(`(?s)"msg":"started".*SIGABRT.*controller\.Run`).MatchString(log.String()) {
			t.Errorf("the log or the trace is missing:\n%s", &log)
		}
	})
}

// The test plays systemd, which sends no reload before a unit of this type has said that it is ready.
func TestAUnitsFirstReloadIsHarmless(t *testing.T) {
	units, err := filepath.Glob("../../deploy/systemd/*.service")
	if noError(t, err); len(units) == 0 {
		t.Fatal("there are no units")
	}
	for _, unit := range units {
		if text, _ := os.ReadFile(unit); !strings.Contains(string(text), "\nType=notify\n") {
			t.Errorf("%s can be reloaded before its node handles SIGHUP", unit)
		}
	}
	n := newLoneNode(t, "a-gateway-1")
	t.Chdir(t.TempDir()) // A socket's path must be short.
	manager, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: "notify"})
	noError(t, err)
	defer manager.Close()
	n.cmd.Env = append(os.Environ(), "NOTIFY_SOCKET=notify")
	n.start()
	noError(t, manager.SetReadDeadline(time.Now().Add(30*time.Second)))
	word := make([]byte, 100)
	size, err := manager.Read(word)
	if noError(t, err); string(word[:size]) != "READY=1" {
		t.Fatalf("the node said %q", word[:size])
	}
	noError(t, n.cmd.Process.Signal(syscall.SIGHUP))
	n.serves()
	n.stops()
}

func TestAHangupDuringTheStartIsHarmless(t *testing.T) {
	n := newLoneNode(t, "a-controller")
	// The node waits in the middle of its start, for a configuration that comes through a pipe.
	text, err := os.ReadFile(n.path)
	aside := filepath.Join(filepath.Dir(n.path), "aside")
	noError(t, errors.Join(err, os.Rename(n.path, aside), syscall.Mkfifo(n.path, 0o600)))
	n.start()
	pipe, err := os.OpenFile(n.path, os.O_WRONLY, 0)
	noError(t, err)
	noError(t, errors.Join(n.cmd.Process.Signal(syscall.SIGHUP), os.Rename(aside, n.path)))
	_, err = pipe.Write(text)
	noError(t, errors.Join(err, pipe.Close()))
	n.serves()
	n.stops()
}

func TestIdleCallersUseUpNoFilesAndShutNobodyOut(t *testing.T) {
	n := newLoneNode(t, "a-controller")
	n.start()
	n.serves()
	for address, count := range map[string]int{n.metrics: 100, n.self.HTTP: 300} {
		for range count {
			conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			noError(t, err)
			defer conn.Close()
		}
	}
	n.serves()
	n.stops()
}
