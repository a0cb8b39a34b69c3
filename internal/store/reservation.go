package store

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

const (
	// reservationFile holds a msg.SavedReservation, after its CRC-32.
	reservationFile = "reservation"
	// logDamagedFile is empty, and stands for its LogDamaged. Earlier releases would ignore a longer reservationFile.
	logDamagedFile = "log-damaged"
)

// keepReservations makes each that the store accepts durable before a beat tells of it.
// The controller asks again until one does.
func (s *store) keepReservations(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-s.reserves:
			r, news := s.controlPlane.accept(m)
			if !news {
				continue
			}
			if err := s.saveReservation(r); err != nil {
				s.node.Log.Error("cannot save the controller's reservation of epochs", "error", err)
				continue
			}
			s.controlPlane.reserved(r)
		}
	}
}

// becomeBlank takes the controller's word for the disk away, which may have lost records [damaged-is-blank].
// It leaves a file on an empty disk too, so that only an earlier release's folder has records and no file.
func (s *store) becomeBlank(logDamaged bool) error {
	if logDamaged {
		if err := atomicfile.Write(s.logDamagedPath(), nil, 0o600); err != nil {
			return err
		}
	}
	r, err := readReservation(s.reservationPath())
	if err == nil && !r.Vouched {
		return nil
	}
	return s.saveReservation(msg.SavedReservation{Reservation: r.Reservation})
}

// loadReservation takes a damaged or unreadable file for that of an empty disk. The mark of a damaged log stands without it.
func (s *store) loadReservation() error {
	_, err := os.Stat(s.logDamagedPath())
	marked := !errors.Is(err, fs.ErrNotExist)
	r, err := readReservation(s.reservationPath())
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case err != nil && !missing:
		s.node.Log.Warn("the reservation of epochs is damaged, and is ignored", "file", reservationFile, "error", err)
		r = msg.SavedReservation{}
	case missing && !marked && s.node.Incarnation().ID == incarnation.Unstamped:
		// The releases that stamped no folder wrote the file only at a leap, if ever, so its lack tells nothing.
		r.Vouched = true
		if err := writeReservation(s.reservationPath(), r); err != nil {
			return err
		}
	}
	r.LogDamaged = marked && !r.Vouched
	s.controlPlane.reserved(r)
	return nil
}

func (s *store) saveReservation(r msg.SavedReservation) error {
	if r.Vouched {
		if err := os.Remove(s.logDamagedPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.node.UseFile(reservationFile, func() error { return writeReservation(s.reservationPath(), r) })
}

func (s *store) reservationPath() string { return filepath.Join(s.node.Self.DataDir, reservationFile) }

func (s *store) logDamagedPath() string { return filepath.Join(s.node.Self.DataDir, logDamagedFile) }

func writeReservation(path string, r msg.SavedReservation) error {
	c := codec.Writer(nil)
	codeSavedReservation(&c, &r)
	return atomicfile.Write(path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(c.Buffer())), c.Buffer()...), 0o600)
}

func readReservation(path string) (r msg.SavedReservation, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return r, err
	}
	if len(data) < crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return r, codec.ErrMalformed
	}
	c := codec.Reader(data[crc32.Size:])
	codeSavedReservation(&c, &r)
	return r, c.Done()
}

// codeSavedReservation adds a byte for a store that has not been vouched for.
func codeSavedReservation(c *codec.Coder, r *msg.SavedReservation) {
	msg.CodeReservation(c, &r.Reservation)
	if c.More(!r.Vouched) {
		codec.Bool(c, &r.Vouched)
	} else {
		r.Vouched = true
	}
}
