package lab

import (
	"os/exec"
	"syscall"
)

// Machine keeps named processes that outlive their starter, with their ids and
// logs in one folder. It is the part of a lab that a host of a real cluster needs too.
type Machine struct{ l *Lab }

// MachineIn returns the processes that are kept in a folder, which must exist.
func MachineIn(dir string) Machine { return Machine{&Lab{dir: dir}} }

// Machine returns the lab's processes.
func (l *Lab) Machine() Machine { return Machine{l} }

// Spawn runs a command under a name, unless a process of that name runs.
func (m Machine) Spawn(name string, cmd *exec.Cmd) error {
	return m.l.locked(func() error {
		if p := m.l.process(name); !p.running() {
			return p.start(cmd)
		}
		return nil
	})
}

// PID returns a process's id, or zero if it is down.
func (m Machine) PID(name string) int {
	pid, _ := m.l.process(name).pid()
	return pid
}

// Log is the file that has a process's output.
func (m Machine) Log(name string) string { return m.l.process(name).log }

// Signal signals a process, if it runs.
func (m Machine) Signal(name string, sig syscall.Signal) error {
	return group{m.l.process(name)}.signal(sig)
}

// Kill sends SIGKILL, and returns when the process is dead.
func (m Machine) Kill(name string) error { return group{m.l.process(name)}.kill() }

// KillAll kills every process.
func (m Machine) KillAll() error { return m.l.Down() }
