package lab

import (
	"errors"
	"io/fs"
	"os/exec"
)

// launchFile keeps the last Up's launching, so that a node starts the same whichever process starts it.
const launchFile = "launch.json"

// launching is how nodes are started, as in Options.
type launching struct {
	StoreFlags []string `json:"store_flags,omitempty"`
	Cores      string   `json:"cores,omitempty"`
}

func (l *Lab) readLaunching() error {
	if err := readFile(l.path(launchFile), &l.launching); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// confine has a node's command run on the nodes' cores. taskset becomes the node, so the pid is the same.
func (l *Lab) confine(cmd *exec.Cmd) *exec.Cmd {
	if l.launching.Cores == "" {
		return cmd
	}
	confined := exec.Command("taskset", append([]string{"--cpu-list", l.launching.Cores}, cmd.Args...)...)
	confined.Dir, confined.Env = cmd.Dir, cmd.Env
	return confined
}
