package rollout

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// quotedBytes is how much of a failed command's output is shown.
const quotedBytes = 2000

// Shell runs a command with sh, for one node. It has a session of its own, so that Ctrl-C does not stop it
// between a node's stop and its start. Its output goes to a file, which a node that it starts can go on writing to.
func Shell(ctx context.Context, command string, n config.Node) error {
	output, err := os.CreateTemp("", "cellgate-rollout-")
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	if err := os.Remove(output.Name()); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "sh", "-c", command)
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
