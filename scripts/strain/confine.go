//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/lab"
)

// quotaPeriod is short, so that a store with a quota is slow rather than jerky.
const quotaPeriod = 10 * time.Millisecond

// writeLauncher writes the script that the lab runs for each node. A store
// sizes itself as it starts, so it must be confined by then.
func writeLauncher(o options) (string, error) {
	// Members and gateways log their routes at this level, for printPush.
	script := "#!/bin/sh\ncase \"$1\" in controller|gateway) set -- \"$@\" --log-level debug;; esac\n"
	if o.quota > 0 {
		script += "[ \"$1\" = store ] && export GOMAXPROCS=1\n"
	}
	script += "case \"$*\" in\n"
	for pin := range strings.FieldsFuncSeq(o.pins, func(r rune) bool { return r == ',' }) {
		node, cores, _ := strings.Cut(pin, "=")
		script += fmt.Sprintf("*%q*) [ \"$1\" = gateway ] || unset GOMAXPROCS; exec taskset -c %q %q \"$@\";;\n", node, cores, o.binary)
	}
	script += fmt.Sprintf("esac\nexec %q \"$@\"\n", o.binary)
	path := filepath.Join(o.dir, "launcher")
	return path, os.WriteFile(path, []byte(script), 0o700) //nolint:gosec // It has to be executable.
}

func quotaGroup(store string) string {
	return fmt.Sprintf("/sys/fs/cgroup/cpu/strain-%d-%s", os.Getpid(), store)
}

// setQuotas gives each running store a share of one core, unless that is zero.
func setQuotas(info lab.Info, share float64) (err error) {
	for _, n := range info.Nodes {
		if share == 0 || !isStore(n) {
			continue
		}
		group, period := quotaGroup(n.Name), int(quotaPeriod.Microseconds())
		set := func(file string, value int) error {
			return os.WriteFile(filepath.Join(group, file), fmt.Append(nil, value), 0o600)
		}
		err = errors.Join(err, os.Mkdir(group, 0o700),
			set("cpu.cfs_period_us", period), set("cpu.cfs_quota_us", int(share*float64(period))), set("cgroup.procs", n.PID))
	}
	return err
}

// removeQuotas needs the stores to have ended.
func removeQuotas() error {
	groups, err := filepath.Glob(quotaGroup("*"))
	for _, group := range groups {
		err = errors.Join(err, os.Remove(group))
	}
	return err
}
