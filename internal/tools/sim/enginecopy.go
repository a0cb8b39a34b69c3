package sim

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing/synctest"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/kv"
)

// engineCopy is a copy's replica.Disk on the real engine. The tickets are the
// model's, and the engine is synced before any is given as durable.
type engineCopy struct {
	*copyDisk
	host    *engineHost
	real    *storage.Copy
	promise *promise
	trimmed cell.Position
}

// beneath returns the disk that a copy is to use.
func (e *engineHost) beneath(model *copyDisk) replica.Disk {
	if e == nil {
		return model
	}
	id := model.history.id
	c, found := e.life.Copy(id)
	return &engineCopy{model, e, c, &e.promises[id], found.Log.Beneath.Position}
}

func (c *engineCopy) wrote() {
	c.promise.ends = append(c.promise.ends, logEnd{c.promise.newest().epoch, c.span.Last()})
}

// compare returns the error of a read, which must otherwise agree with the model.
func (c *engineCopy) compare(what string, same bool, err error) error {
	if err == nil && !same {
		c.history.fail("engine", "%s gives a wrong %s, with %v applied", c.store.Name, what, c.State().Mark)
	}
	return err
}

func (c *engineCopy) Sound() bool { return c.copyDisk.Sound() && c.real.Sound() }

func (c *engineCopy) Settle() bool { return c.real.Settle() }

func (c *engineCopy) NeedsPrepended() bool { return c.real.NeedsPrepended() }

func (c *engineCopy) Get(key []byte) ([]byte, error) {
	got, _, err := c.Prove(key)
	return got, err
}

func (c *engineCopy) Prove(key []byte) ([]byte, bool, error) {
	want, modelErr := c.copyDisk.Get(key)
	got, proven, err := c.real.Prove(key)
	return got, proven, c.compare("proven value", bytes.Equal(got, want) || !proven && c.mustShow(key, got) > byReading, errors.Join(modelErr, err))
}

func (c *engineCopy) Reread(key []byte) ([]byte, error) {
	want, modelErr := c.copyDisk.Get(key)
	got, err := c.real.Reread(key)
	if err == nil && !bytes.Equal(got, want) && c.mustShow(key, got) == byAudit {
		err = c.auditAll()
	}
	return got, c.compare("value when it is read again", bytes.Equal(got, want), errors.Join(modelErr, err))
}

func (c *engineCopy) Digests() integrity.Digests { return c.real.Digests() }

func (c *engineCopy) Audit(first, last byte) replica.Audit {
	audit := c.real.Audit(first, last)
	synctest.Wait()
	return audit
}

func (c *engineCopy) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if c.store.falsified && !c.Damaged {
		return c.real.Scan(from, to, visit) // It may lack a row, which the protocol must catch.
	}
	return c.compareScans(from, to, visit)
}

func (c *engineCopy) compareScans(from, to []byte, visit func(key, value []byte) bool) error {
	want, modelErr := scan(c.copyDisk, from, to)
	got, err := scan(c.real, from, to)
	if err := c.compare("scan", bytes.Equal(got, want), errors.Join(modelErr, err)); err != nil {
		return err
	}
	return c.copyDisk.Scan(from, to, visit)
}

func scan(r kv.Reader, from, to []byte) (pairs kv.Changes, err error) {
	err = r.Scan(from, to, func(key, value []byte) bool {
		pairs = pairs.Add(key, value)
		return true
	})
	return pairs, err
}

var firstKey, lastKey = []byte{1}, []byte{0xff}

func scanAll(r kv.Reader) (kv.Changes, error) { return scan(r, firstKey, lastKey) }

func (c *engineCopy) SaveRecord(r cell.Record) replica.Ticket {
	ticket := c.copyDisk.SaveRecord(r)
	c.promise.ends = append(c.promise.ends, logEnd{r.Epoch, c.promise.newest().last})
	c.real.SaveRecord(r)
	return ticket
}

func (c *engineCopy) SaveDoubts(d replica.Doubts) {
	c.real.SaveDoubts(d)
	c.host.maybeExit()
	c.copyDisk.SaveDoubts(d)
}

func (c *engineCopy) Append(first cell.Position, entries []cell.Entry) replica.Ticket {
	ticket := c.copyDisk.Append(first, entries)
	c.wrote()
	c.real.Append(first, entries)
	return ticket
}

func (c *engineCopy) Prepend(prev cell.Mark, entries []cell.Entry) replica.Ticket {
	if c.real.Prepend(prev, entries) == 0 {
		return 0
	}
	c.trimmed = prev.Position
	return c.copyDisk.Prepend(prev, entries)
}

func (c *engineCopy) Reset(beneath cell.Mark) replica.Ticket {
	ticket := c.copyDisk.Reset(beneath)
	c.wrote()
	c.promise.reset, c.trimmed = max(c.promise.reset, beneath.Position), beneath.Position
	c.real.Reset(beneath)
	return ticket
}

func (c *engineCopy) Entries(from, to cell.Position, maxBytes int) ([]cell.Entry, error) {
	if c.Damaged {
		return c.copyDisk.Entries(from, to, maxBytes)
	}
	got, err := c.real.Entries(from, to, pick(c.store.w, 1, 500, maxBytes))
	if err != nil {
		return nil, err
	}
	want, err := c.Logged(from, min(to, from+cell.Position(len(got))-1), math.MaxInt)
	same := slices.EqualFunc(got, want, func(a, b cell.Entry) bool {
		return a.Epoch == b.Epoch && bytes.Equal(a.Changes, b.Changes) && bytes.Equal(a.Digest, b.Digest)
	})
	return got, c.compare("entry", same && err == nil, nil)
}

func (c *engineCopy) Apply(entries []cell.Entry, last cell.Mark) error {
	if !c.Damaged {
		if err := c.real.Apply(entries, last); err != nil {
			return err
		}
	}
	return c.copyDisk.Apply(entries, last)
}

func (c *engineCopy) Trim(limit cell.Position) cell.Position {
	through := c.real.Trim(limit)
	if through > c.trimmed {
		c.store.w.count("engine: trims")
	}
	c.trimmed = through
	return through
}

func (c *engineCopy) Install(s replica.Snapshot) error {
	snapshot := s.(carriedSnapshot)
	err := c.real.Install(snapshot.files)
	c.host.maybeExit()
	if err != nil {
		return err
	}
	c.promise.installed = snapshot.Mark
	return c.copyDisk.Install(snapshot.State)
}

func (c *engineCopy) Erase(aside bool) replica.Ticket {
	ticket := c.copyDisk.Erase(aside)
	c.wrote()
	c.promise.installed, c.promise.erased, c.trimmed = cell.Mark{}, true, 0
	c.real.Erase(aside)
	c.host.maybeExit()
	return ticket
}

// checkEngines compares the whole of every state, of which requests read only a little.
func (w *world) checkEngines() {
	for _, s := range w.stores {
		for _, model := range s.copies {
			if s.engine == nil || !s.engine.beneath(model).Sound() {
				continue
			}
			c := s.engine.beneath(model).(*engineCopy)
			err := c.auditAll() // It must find whatever the comparison would.
			if err == nil {
				err = c.compareScans(firstKey, lastKey, func(_, _ []byte) bool { return false })
			}
			if err != nil && !s.engine.excused() {
				model.history.fail("engine", "%s cannot read its state: %v", s.Name, err)
			}
		}
	}
}
