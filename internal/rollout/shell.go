package rollout

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

// quotedBytes is how much of a failed command's output is shown.
const quotedBytes = 2000

// commandsLock is the file on which a rollout's commands have a shared lock, even if it has been killed.
func commandsLock(record string) string { return record + ".commands.lock" }

// awaitCommands gives those of a killed rollout their time, so that no node has two at once.
func (r *rollout) awaitCommands(ctx context.Context) {
	for deadline := time.Now().Add(r.Timeout); time.Now().Before(deadline); {
		lock, err := filelock.Try(commandsLock(r.Record), 0)
		if err == nil {
			_ = lock.Close() // It was only a test.
		}
		if !errors.Is(err, filelock.ErrHeld) || !clock.Sleep(ctx, lookEvery) {
			return
		}
	}
}

// Shell runs a command with sh, for one node. It has a session of its own, so that Ctrl-C does not stop it
// between a node's stop and its start. Its output goes to a file, which a node that it starts can go on writing to.
func (o *Options) Shell(ctx context.Context, command string, n config.Node) error {
	running, err := os.OpenFile(commandsLock(o.Record), os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = running.Close() }()
	if err := filelock.Flock(running, syscall.LOCK_SH); err != nil {
		return err
	}
	output, err := os.CreateTemp("", "cellgate-rollout-")
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	if err := os.Remove(output.Name()); err != nil {
		return err
	}
	// The outer shell has the lock, and keeps it from whatever the command leaves running.
	cmd := exec.CommandContext(ctx, "sh", "-c", `(exec sh -c "$0" 3>&-); exit`, command)
	cmd.ExtraFiles = []*os.File{running}
	cmd.Env = append(os.Environ(), "CELLGATE_NODE="+n.Name, "CELLGATE_HOST="+n.Host(), "CELLGATE_ROLE="+string(n.Role), "CELLGATE_SITE="+n.SiteName)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err = cmd.Run()
	if err == nil {
		return nil
	}
	size, _ := output.Seek(0, io.SeekEnd) // Without it, the output is only left out.
	tail, _ := io.ReadAll(io.NewSectionReader(output, max(size-quotedBytes, 0), quotedBytes))
	return fmt.Errorf("%w%s", cmp.Or(context.Cause(ctx), err), bytes.TrimRight(append([]byte("\n"), tail...), "\n "))
}
