package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/kv"
)

// rolled is a view with later changes laid over it.
type rolled struct {
	view View
	// changes has an empty value for a key that was deleted.
	changes map[string]string
}

func (r *rolled) Get(key []byte) ([]byte, error) {
	switch value, changed := r.changes[string(key)]; {
	case !changed:
		return r.view.Get(key)
	case value == "":
		return nil, nil
	default:
		return []byte(value), nil
	}
}

func (r *rolled) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(r.changes)), func(k string) bool { return k < string(from) || k >= string(to) })
	slices.Sort(keys)
	more := true
	visitChanged := func() {
		if value := r.changes[keys[0]]; value != "" {
			more = visit([]byte(keys[0]), []byte(value))
		}
		keys = keys[1:]
	}
	err := r.view.Scan(from, to, func(key, value []byte) bool {
		for more && len(keys) > 0 && keys[0] < string(key) {
			visitChanged()
		}
		// A key that was changed is visited ahead of the next one.
		if more && (len(keys) == 0 || keys[0] != string(key)) {
			more = visit(key, value)
		}
		return more
	})
	for err == nil && more && len(keys) > 0 {
		visitChanged()
	}
	return err
}

// audited is a view whose Scan gives the rows of an audit, whatever the range.
type audited struct {
	View
	audit func(visit func(key, value []byte), rest func() error) error
}

func (v audited) Scan(_, _ []byte, visit func(key, value []byte) bool) error {
	var stopped error
	return v.audit(func(key, value []byte) {
		if stopped == nil && !visit(key, value) {
			stopped = errGivenUp
		}
	}, func() error { return stopped })
}

const (
	// burst is how long the auditor works before it rests.
	burst = 2 * time.Millisecond
	// A longer burst than maxBurst was spent waiting, and earns no more rest.
	maxBurst     = 4 * burst
	keysPerCheck = 128
)

// pacer keeps a goroutine working for a share of its time.
type pacer struct {
	ctx   context.Context
	share float64
	// slowdown, if set, divides the share.
	slowdown func() time.Duration
	// sharers, if set, is that of the goroutine's crew.
	sharers func() int
	since   time.Time
	// processorTime, if set, is that of the goroutine's thread. It was usedBefore at the last rest.
	processorTime func() time.Duration
	usedBefore    time.Duration
	// watchdog, if set, fires when the work has not come to a rest for stallAfter.
	watchdog *time.Timer
}

// waiting runs a wait that is not for the disk or a worker, and so is no stall however long it takes.
func (p *pacer) waiting(wait func()) {
	if p.watchdog != nil {
		p.watchdog.Stop()
		defer p.watchdog.Reset(stallAfter)
	}
	wait()
}

// rest sleeps if a rest is due, and reports whether the run goes on.
func (p *pacer) rest() bool {
	passed := time.Since(p.since)
	if passed < burst {
		return p.ctx.Err() == nil
	}
	share, worked := p.share, min(passed, maxBurst)
	if p.slowdown != nil {
		share /= float64(p.slowdown())
	}
	if p.sharers != nil {
		if n := p.sharers(); n > 0 {
			share /= float64(n)
		} else {
			share = 1
		}
	}
	rest := time.Duration(float64(worked) * (1/share - 1))
	if p.processorTime != nil {
		// On a calm store, a wait for the disk is rest enough.
		if used := p.processorTime() - p.usedBefore; share == p.share {
			rest = min(rest, time.Duration(float64(used)/share)-passed)
		}
		p.usedBefore = p.processorTime()
	}
	p.waiting(func() { clock.Sleep(p.ctx, max(rest, 0)) })
	p.since = time.Now()
	return p.ctx.Err() == nil
}

// pause is like rest, for work that stops at an error.
func (p *pacer) pause() error {
	p.rest()
	return p.ctx.Err()
}

// paced is a reader whose scans rest.
type paced struct {
	kv.Reader
	*pacer
}

func (p paced) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	keys := 0
	err := p.Reader.Scan(from, to, func(key, value []byte) bool {
		keys++
		return (keys%keysPerCheck != 0 || p.rest()) && visit(key, value)
	})
	if !p.rest() {
		return p.ctx.Err()
	}
	return err
}

// The range of keys that a machine can have written.
var firstKey, pastLastKey = []byte{1}, bytes.Repeat([]byte{0xff}, 1<<10)

// digest hashes some bytes, and then a state's rows.
func digest(state kv.Reader, first []byte) (Finding, error) {
	var f Finding
	var pair kv.Changes
	hash := sha256.New()
	hash.Write(first)
	err := state.Scan(firstKey, pastLastKey, func(key, value []byte) bool {
		pair = pair[:0].Add(key, value)
		hash.Write(pair)
		f.count(key, value)
		f.Sum += integrity.Hash(key, value)
		return true
	})
	f.Digest = hex.EncodeToString(hash.Sum(nil))
	return f, err
}

func (f *Finding) count(key, value []byte) {
	f.Keys, f.Bytes = f.Keys+1, f.Bytes+int64(len(key)+len(value))
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every system has that clock.
	return time.Duration(t.Nano())
}
