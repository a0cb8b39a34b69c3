package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// RunAll runs drills, and returns their results in order. Those that run at
// once get a process each, as one load may use most of a process's open files.
func RunAll(ctx context.Context, drills []Drill, options Options) []Result {
	run := Drill.Run
	if options.Parallel > 1 {
		run = Drill.runApart
	}
	results := make([]Result, len(drills))
	var group errgroup.Group
	group.SetLimit(options.Parallel)
	for i, d := range drills {
		group.Go(func() error {
			results[i] = run(d, ctx, options)
			return nil
		})
	}
	_ = group.Wait()
	return results
}

// runApart has `cellgate drill` run one drill.
func (d Drill) runApart(ctx context.Context, o Options) Result {
	var lost error
	if o.Binary == "" {
		o.Binary, lost = os.Executable()
	}
	child := exec.CommandContext(ctx, o.Binary, "drill", d.Name, "--json", "--in="+o.Dir, fmt.Sprint("--keep=", o.Keep),
		fmt.Sprint("--rate=", o.Rate), fmt.Sprint("--seed=", o.Seed), fmt.Sprint("--faults=", o.Faults), fmt.Sprint("--routers=", o.Routers))
	child.Stderr = o.Progress
	// A lab sizes its nodes by this. And Linux shares a busy machine out by
	// session, so the loads would starve in one between them, with one for each node.
	child.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, runtime.GOMAXPROCS(0)/o.Parallel)))
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) } // It has a lab to take down.
	output, exit := child.Output()
	var results []Result
	if err := json.Unmarshal(output, &results); err != nil || len(results) != 1 {
		return Result{Name: d.Name, Outcome: Failed, Reason: fmt.Sprint("no result: ", errors.Join(lost, exit))}
	}
	return results[0]
}
