package store

import (
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// failureLogGap is the least time between a worker's lines about the application's failures, which retries repeat.
const failureLogGap = 10 * time.Second

// Panicked implements replica.Host.
func (w *worker) Panicked(id cell.ID, cause any) {
	if w.mayLogFailure() {
		w.node.Log.Error("the application panicked, and its call has no effect", "cell", id, "cause", fmt.Sprint(cause), "stack", string(debug.Stack()))
	}
}

// Failed implements replica.Host.
func (w *worker) Failed(id cell.ID, cause error) {
	if w.mayLogFailure() {
		w.node.Log.Error("the application failed, and its call has no effect", "cell", id, "cause", cause)
	}
}

func (w *worker) mayLogFailure() bool {
	if time.Since(w.failureLoggedAt) < failureLogGap {
		return false
	}
	w.failureLoggedAt = time.Now()
	return true
}

// guardApp returns an application whose tables, audit and hints cannot panic. Package replica guards its Machine.
func guardApp(app cellgate.App) cellgate.App {
	if app.AccessHints.Keys != nil {
		app.AccessHints.Keys = guardedGuesser{app.AccessHints.Keys}
	}
	app.Describe = quarantine.Guarded(app.Describe)
	app.Tables = slices.Clone(app.Tables)
	for i, t := range app.Tables {
		app.Tables[i].Row = func(key, value []byte) (_ []any, err error) {
			defer catchPanic(&err)
			return t.Row(key, value)
		}
		if t.Deleted != nil {
			app.Tables[i].Deleted = func(key []byte) (_ []any, err error) {
				defer catchPanic(&err)
				return t.Deleted(key)
			}
		}
	}
	if a := app.Audit; a != nil {
		app.Audit = new(*a)
		app.Audit.Checkpoint, app.Audit.SummarizeSince = guardSummary(a.Checkpoint), guardSummary(a.SummarizeSince)
		app.Audit.Summarize = func(id cell.ID, state kv.Reader) (_ []byte, err error) {
			defer catchPanic(&err)
			return a.Summarize(id, guardedScans{state})
		}
	}
	return app
}

func guardSummary(summarize func(cell.ID, []byte, kv.Reader) ([]byte, error)) func(cell.ID, []byte, kv.Reader) ([]byte, error) {
	if summarize == nil {
		return nil
	}
	return func(id cell.ID, earlier []byte, state kv.Reader) (_ []byte, err error) {
		defer catchPanic(&err)
		return summarize(id, earlier, guardedScans{state})
	}
}

func catchPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: the application panicked: %v", cellgate.ErrMachine, cause)
	}
}

// guardedScans is a state whose scans skip Cellgate's rows, and end in good order, with an error, if their visitor panics.
type guardedScans struct{ kv.Reader }

func (s guardedScans) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	from, some := replica.ClipScan(from, to)
	if !some {
		return nil
	}
	var panicked error
	err := s.Reader.Scan(from, to, func(key, value []byte) bool {
		defer catchPanic(&panicked)
		return visit(key, value)
	})
	if err != nil {
		return err
	}
	return panicked
}

// guardedGuesser takes a panic for no guess.
type guardedGuesser struct{ guesser kv.KeyGuesser }

func (g guardedGuesser) OfCommand(keys kv.Changes, command []byte) kv.Changes {
	return guess(g.guesser.OfCommand, keys, command)
}

func (g guardedGuesser) OfBatch(keys kv.Changes, batch []byte) kv.Changes {
	return guess(g.guesser.OfBatch, keys, batch)
}

func guess(of func(kv.Changes, []byte) kv.Changes, keys kv.Changes, body []byte) (all kv.Changes) {
	defer func() {
		if recover() != nil || len(all) < len(keys) {
			all = keys
		}
	}()
	return of(keys, body)
}
