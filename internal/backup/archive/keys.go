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

// A run visits the keys with a prefix of a segment, or of a snapshot's own parts, in order or backwards.
type run func(ctx context.Context, prefix string, backwards bool, visit func(key, value []byte) error) error

func ownParts(s *msg.Snapshot) (parts []string) {
	for part := range s.Parts {
		parts = append(parts, ownPartName(s, part))
	}
	return parts
}

// Segments returns the list of a cell's snapshot.
func (r *Reader) Segments(ctx context.Context, id cell.ID) (l *SegmentList, err error) {
	err = r.insist(ctx, func() (err error) { l, err = r.archive.SegmentList(ctx, r.Snapshot(id)); return err })
	return l, err
}

// runs returns those of a cell's snapshot that may have keys with a prefix, oldest first.
func (r *Reader) runs(ctx context.Context, id cell.ID, prefix string) (runs []run, err error) {
	l, err := r.Segments(ctx, id)
	if err != nil {
		return nil, err
	}
	sealed := prefix != "" && slices.Contains(l.Tables, prefix[0])
	for i := 0; i < len(l.Segments) && (prefix == "" || sealed); i++ {
		if g := &l.Segments[i]; g.Label() != "" {
			runs = append(runs, r.volumeRun(g))
		} else {
			runs = append(runs, r.partsRun(g.partNames()))
		}
	}
	if !sealed {
		runs = append(runs, r.partsRun(ownParts(r.Snapshot(id))))
	}
	return runs, nil
}

// Changes visits puts and deletes that give the keys of a cell's snapshot to a state that has only those of so many of its first segments.
// They always come in the same order.
func (r *Reader) Changes(ctx context.Context, id cell.ID, held int, visit func(key, value []byte) error) error {
	runs, err := r.runs(ctx, id, "")
	for i := held; i < len(runs) && err == nil; i++ {
		err = runs[i](ctx, "", false, visit)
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
		return runs[0](ctx, prefix, backwards, existing)
	}
	// A part of each of hundreds of runs would not fit in memory.
	file, err := newSpool()
	if err != nil {
		return err
	}
	defer file.Close()
	m, w := &merger{backwards: backwards}, bufio.NewWriter(file)
	var end int64
	for age, read := range runs {
		start, row := end, []byte(nil)
		err := read(ctx, prefix, backwards, func(key, value []byte) error {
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

func (r *Reader) get(ctx context.Context, name string) (body []byte, err error) {
	err = r.insist(ctx, func() (err error) { body, err = r.archive.get(ctx, name); return err })
	return body, err
}

func (r *Reader) partsRun(parts []string) run {
	return func(ctx context.Context, prefix string, backwards bool, visit func(key, value []byte) error) error {
		return r.readParts(ctx, parts, prefix, backwards, visit)
	}
}

func (r *Reader) readParts(ctx context.Context, parts []string, prefix string, backwards bool, visit func(key, value []byte) error) error {
	each := eachAppKey
	if backwards {
		each = eachAppKeyBackwards
		slices.Reverse(parts)
	}
	for _, name := range parts {
		keys, err := r.get(ctx, name)
		if err != nil {
			return err
		}
		err = each(keys, func(key, value []byte) error {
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
