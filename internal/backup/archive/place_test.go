package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
)

func TestAPlaceGivesRangesAndTellsOfMissingObjects(t *testing.T) {
	for _, url := range []string{"file://" + filepath.Join(t.TempDir(), "new"), s3test.NewMock(t).URL("history")} {
		ctx, p := t.Context(), must(NewPlace(url))
		must(0, errors.Join(p.Begin(ctx), p.Put(ctx, "007/a/1", []byte("0123456789")), p.Begin(ctx)))
		for offset, want := range map[int]string{0: "0123", 3: "3456", 8: "89", 10: "", 20: ""} {
			if got, err := p.Get(ctx, "007/a/1", offset, 4); err != nil || string(got) != want {
				t.Errorf("%s gives %q from %d, and not %q: %v", url, got, offset, want, err)
			}
		}
		if _, err := p.Get(ctx, "007/b/1", 0, 4); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s gives %v for a missing object", url, err)
		}
	}
}

func TestAnUnmountedPlaceLacksNothingAndTakesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	ctx, p := t.Context(), must(NewPlace("file://"+dir))
	must(0, errors.Join(p.Begin(ctx), p.Put(ctx, "007/a/1", []byte("x")), os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)))
	_, errGet := p.Get(ctx, "007/a/1", 0, 1)
	for _, err := range []error{errGet, p.Put(ctx, "007/a/2", []byte("x"))} {
		if err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "unmounted") {
			t.Errorf("got %v", err)
		}
	}
	if files := must(os.ReadDir(dir)); len(files) > 0 {
		t.Errorf("it wrote %v beneath the mount", files)
	}
}

func TestAProxysAnswerIsNoMissingObjectOfAPlace(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"plain 404", "empty 404", "HTML 404"} {
		mock := s3test.NewMock(t)
		p := must(NewPlace(mock.URL("history")))
		mock.SetProxy(s3test.Faults[fault])
		if _, err := p.Get(t.Context(), "007/a/1", 0, 1); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s gives %v", fault, err)
		}
	}
}
