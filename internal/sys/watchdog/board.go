package watchdog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

// A slot is a Note and then its body, which no message from a gateway can outgrow. Only the pages that are used take memory.
const noteBytes, slotBytes = 128, 2 << 20

// Board is a process's notes, in memory that its monitor can still read once it has died. It is never unmapped,
// since a call that hangs may yet come back to its note.
type Board struct {
	file   *os.File
	memory []byte
}

// NewBoard makes one with so many notes.
func NewBoard(notes int) (*Board, error) {
	file, err := newSharedFile()
	if err != nil {
		return nil, fmt.Errorf("make the watchdog's memory: %w", err)
	}
	if err := file.Truncate(int64(notes) * slotBytes); err != nil {
		return nil, errors.Join(fmt.Errorf("size the watchdog's memory: %w", err), file.Close())
	}
	b, err := mapBoard(file)
	for i := 0; err == nil && i < notes; i++ {
		b.Note(i).Body = b.body(i)
	}
	return b, err
}

func mapBoard(file *os.File) (*Board, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map the watchdog's memory: %w", err), file.Close())
	}
	return &Board{file, memory}, nil
}

// Len returns the number of notes.
func (b *Board) Len() int { return len(b.memory) / slotBytes }

// Note returns one of them.
func (b *Board) Note(i int) *quarantine.Note {
	const _ = noteBytes - unsafe.Sizeof(quarantine.Note{}) // It must fit.
	return (*quarantine.Note)(unsafe.Pointer(&b.memory[i*slotBytes]))
}

func (b *Board) body(i int) []byte { return b.memory[i*slotBytes+noteBytes : (i+1)*slotBytes] }

// counters reads the two that a note's owner keeps changing.
func (b *Board) counters(i int) quarantine.Head {
	n := b.Note(i)
	return quarantine.Head{Calls: atomic.LoadUint64(&n.Calls), Crossings: atomic.LoadUint64(&n.Crossings)}
}

// noted is a copy of a Note.
type noted struct {
	quarantine.Identity
	body      []byte
	goroutine uint64
}

// read copies a call that was seen to be under way some time ago. It reports false if that has ended, and the copy may then be torn.
func (b *Board) read(i int, calls uint64) (noted, bool) {
	h := b.Note(i).Head
	body := bytes.Clone(b.body(i)[:h.Length])
	return noted{quarantine.Identify(h.Cell, h.Kind, h.Tag, body), body, h.Goroutine}, b.counters(i).Calls == calls
}

// Goroutine returns the caller's number, for Head.Goroutine. It takes some microseconds.
// It also labels the caller with that, since a profile shows labels and no numbers.
func Goroutine() uint64 {
	var text [40]byte
	digits := string(bytes.Fields(text[:runtime.Stack(text[:], false)])[1]) // "goroutine 7 [running]:"
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels(goroutineLabel, digits)))
	number, _ := strconv.ParseUint(digits, 10, 64)
	return number
}
