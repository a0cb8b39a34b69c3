package controller

import (
	"log/slog"
	"os"
	"reflect"
	"testing"
)

func awaitWrites(w *logWriter) error {
	for {
		if pending, err := w.Pending(); pending == 0 || err != nil {
			return err
		}
		<-w.news
	}
}

// awaitedWriter is for members on a simulated clock, which would outrun a real disk.
type awaitedWriter struct{ *logWriter }

func (w awaitedWriter) Pending() (int, error) { return 0, awaitWrites(w.logWriter) }

func TestWritesReturnAtOnceAndStayPendingWhileTheFileIsBusy(t *testing.T) {
	w := newLogWriter(newFileDisk(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer w.Close()
	w.fileMu.Lock()
	errs := []error{w.Replace([]byte("a")), w.Append([]byte("b")), w.Replace([]byte("c")), w.Append([]byte("d"))}
	pending, _ := w.Pending()
	w.fileMu.Unlock()
	if err := awaitWrites(w); err != nil || pending != len(errs) {
		t.Fatalf("%d writes were pending: %v, then %v", pending, errs, err)
	}
	if err := w.Append([]byte("e")); err != nil {
		t.Fatal(err)
	}
	if got, err := w.Load(); err != nil || !reflect.DeepEqual(got, [][]byte{{'c'}, {'d'}, {'e'}}) {
		t.Errorf("loaded %q, %v", got, err)
	}
}

func TestAFailedWriteStaysPendingForGood(t *testing.T) {
	dir := t.TempDir() + "/missing"
	w := newLogWriter(newFileDisk(dir, slog.New(slog.DiscardHandler)))
	defer w.Close()
	if w.Replace([]byte("a")) != nil || awaitWrites(w) == nil {
		t.Fatal("the write did not fail in the background")
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	again := w.Replace([]byte("b"))
	if pending, err := w.Pending(); again == nil || err == nil || pending != 2 {
		t.Errorf("another write gave %v, and left %d pending: %v", again, pending, err)
	}
}
