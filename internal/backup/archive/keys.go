package archive

import (
	"bufio"
	"bytes"
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// A run is the names of some parts whose keys are in order: a segment's, or a snapshot's own.
type run []string

func ownParts(s *msg.Snapshot) (parts run) {
	for part := range s.Parts {
		parts = append(parts, ownPartName(s, part))
	}
	return parts
}

// runs returns those of a cell's snapshot that may have keys with a prefix, oldest first.
func (r *Reader) runs(ctx context.Context, id cell.ID, prefix string) (runs []run, err error) {
	s := r.Snapshot(id)
	var l *SegmentList
	if err := r.insist(ctx, func() (err error) { l, err = r.archive.getSegmentList(ctx, s); return err }); err != nil {
		return nil, err
	}
	sealed := prefix != "" && slices.Contains(l.Tables, prefix[0])
	for i := 0; i < len(l.Segments) && (prefix == "" || sealed); i++ {
		runs = append(runs, l.Segments[i].partNames())
	}
	if !sealed {
		runs = append(runs, ownParts(s))
	}
	return runs, nil
}

// Changes visits puts and deletes that give an empty state the keys of a cell's snapshot. They always come in the same order.
func (r *Reader) Changes(ctx context.Context, id cell.ID, visit func(key, value []byte) error) error {
	runs, err := r.runs(ctx, id, "")
	for i := 0; i < len(runs) && err == nil; i++ {
		err = r.readRun(ctx, runs[i], "", false, visit)
	}
	return err
}

// Keys visits the keys of a cell's snapshot that have a prefix, in order or backwards. It needs room for them in TMPDIR meanwhile.
func (r *Reader) Keys(ctx context.Context, id cell.ID, prefix string, backwards bool, visit func(key, value []byte) error) error {
	runs, err := r.runs(ctx, id, prefix)
	if err != nil {
		return err
	}
	existing := func(key, value []byte) error {
		if len(value) == 0 {
			return nil
		}
		return visit(key, value)
	}
	if len(runs) == 1 {
		return r.readRun(ctx, runs[0], prefix, backwards, existing)
	}
	// A part of each of hundreds of runs would not fit in memory.
	file, err := newSpool()
	if err != nil {
		return err
	}
	defer file.Close()
	m, w := &merger{backwards: backwards}, bufio.NewWriter(file)
	var end int64
	for age, parts := range runs {
		start, row := end, []byte(nil)
		err := r.readRun(ctx, parts, prefix, backwards, func(key, value []byte) error {
			row = kv.Changes(row[:0]).Add(key, value)
			end += int64(len(row))
			_, err := w.Write(row)
			return err
		})
		if err := w.Flush(); err != nil {
			return fmt.Errorf("sort a cell's keys in TMPDIR: %w", err)
		}
		if err != nil {
			return err
		}
		m.runs = append(m.runs, &spooledRun{Reader: bufio.NewReader(io.NewSectionReader(file, start, end-start)), age: age})
	}
	return m.merge(existing)
}

// newSpool returns a temporary file that has no name.
func newSpool() (*os.File, error) {
	file, err := os.CreateTemp("", "cellgate-archive-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

var errPastPrefix = errors.New("past the wanted keys")

func (r *Reader) readRun(ctx context.Context, parts run, prefix string, backwards bool, visit func(key, value []byte) error) error {
	each := eachAppKey
	if backwards {
		each = eachAppKeyBackwards
		slices.Reverse(parts)
	}
	for _, name := range parts {
		var keys []byte
		if err := r.insist(ctx, func() (err error) { keys, err = r.archive.get(ctx, name); return err }); err != nil {
			return err
		}
		err := each(keys, func(key, value []byte) error {
			switch {
			case bytes.HasPrefix(key, []byte(prefix)):
				return visit(key, value)
			case (string(key) < prefix) == backwards:
				return errPastPrefix
			}
			return nil
		})
		if errors.Is(err, errPastPrefix) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// spooledRun stands at a row of a run, or before the first if key is nil.
type spooledRun struct {
	*bufio.Reader
	age        int
	key, value []byte
}

// advance returns io.EOF at the end.
func (s *spooledRun) advance() error {
	for _, field := range []*[]byte{&s.key, &s.value} {
		size, err := binary.ReadUvarint(s)
		if err != nil {
			return err
		}
		*field = slices.Grow((*field)[:0], int(size))[:size]
		if _, err := io.ReadFull(s, *field); err != nil {
			return err
		}
	}
	return nil
}

// merger is a heap of runs. Of equal keys, the newest run's comes first.
type merger struct {
	runs      []*spooledRun
	backwards bool
}

func (m *merger) Len() int      { return len(m.runs) }
func (m *merger) Swap(i, j int) { m.runs[i], m.runs[j] = m.runs[j], m.runs[i] }
func (m *merger) Push(run any)  { m.runs = append(m.runs, run.(*spooledRun)) }

func (m *merger) Pop() any {
	m.runs = m.runs[:len(m.runs)-1]
	return nil
}

func (m *merger) Less(i, j int) bool {
	a, b := m.runs[i], m.runs[j]
	if a.key == nil || b.key == nil {
		return b.key != nil
	}
	if order := bytes.Compare(a.key, b.key); order != 0 {
		return (order > 0) == m.backwards
	}
	return a.age > b.age
}

func (m *merger) merge(visit func(key, value []byte) error) error {
	var last []byte
	for len(m.runs) > 0 {
		top := m.runs[0]
		if !bytes.Equal(top.key, last) {
			last = append(last[:0], top.key...)
			if err := visit(top.key, top.value); err != nil {
				return err
			}
		}
		switch err := top.advance(); {
		case errors.Is(err, io.EOF):
			heap.Pop(m)
		case err != nil:
			return err
		default:
			heap.Fix(m, 0)
		}
	}
	return nil
}
