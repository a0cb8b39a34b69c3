package files

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func logFile(t testing.TB) (path string, file *os.File, id ID) {
	path = filepath.Join(t.TempDir(), "log")
	file, err := os.Create(path)
	if err == nil {
		t.Cleanup(func() { _ = file.Close() })
		id, err = Identify(vfs.Default.Stat(path))
	}
	if err != nil {
		t.Fatal(err)
	}
	return path, file, id
}

func TestCheckPlaceOnADisk(t *testing.T) {
	for name, displace := range map[string]func(path string) error{
		"deleted":      os.Remove,
		"replaced":     func(path string) error { return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)) },
		"folder moved": func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+".old") },
	} {
		path, _, id := logFile(t)
		before := CheckPlace(vfs.Default, path, id)
		if err := displace(path); err != nil {
			t.Fatal(err)
		}
		if after := CheckPlace(vfs.Default, path, id); before != nil || !errors.Is(after, ErrDisplaced) {
			t.Errorf("%s: got %v before and %v after", name, before, after)
		}
	}
}

// BenchmarkCheckPlace is what each sync of the log pays to know that it counts.
// Reading a file's times makes its next sync dearer, so the syncs are included.
func BenchmarkCheckPlace(b *testing.B) {
	for name, check := range map[string]func(string, ID) error{
		"none":       func(string, ID) error { return nil },
		"stat":       func(path string, _ ID) error { _, err := os.Stat(path); return err },
		"CheckPlace": func(path string, id ID) error { return CheckPlace(vfs.Default, path, id) },
	} {
		b.Run(name, func(b *testing.B) {
			path, _, id := logFile(b)
			file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			for err == nil && b.Loop() {
				_, err = file.WriteAt([]byte(path), 0)
				err = errors.Join(err, file.SyncData(), check(path, id))
			}
			if err != nil {
				b.Fatal(err)
			}
			_ = file.Close()
		})
	}
}

func TestADirectReadGivesTheSameBytesAtAnyOffset(t *testing.T) {
	path, want := filepath.Join(t.TempDir(), "file"), make([]byte, 700_001)
	random := rand.NewChaCha8([32]byte{})
	_, _ = random.Read(want)
	if err := os.WriteFile(path, want, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := OpenDirect(vfs.Default, path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for rng, i := rand.New(random), 0; i < 200; i++ {
		at, got := rng.IntN(len(want)+5000), make([]byte, 1+rng.IntN(1<<rng.IntN(20)))
		rest := want[min(at, len(want)):]
		n, err := file.ReadAt(got, int64(at))
		if !bytes.Equal(got[:n], rest[:min(len(got), len(rest))]) || (n < len(got)) != errors.Is(err, io.EOF) {
			t.Fatalf("a read of %d bytes at %d gave %d, and %v", len(got), at, n, err)
		}
	}
}
