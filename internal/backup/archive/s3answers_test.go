package archive

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// quickMock spares a test the client's pauses between its own tries.
func quickMock(t *testing.T) *s3test.Mock {
	unit := minio.DefaultRetryUnit
	minio.DefaultRetryUnit = time.Microsecond
	t.Cleanup(func() { minio.DefaultRetryUnit = unit })
	return s3test.NewMock(t)
}

// smallArchive has two cuts, and a snapshot with one key.
func smallArchive(t *testing.T, url string) (a *Archive, newest *Manifest) {
	a = must(Create(t.Context(), url, "app"))
	h := withSnapshot(a, msg.Head{})
	h.Snapshots[0].Parts = 1
	must(0, a.PutPart(t.Context(), &h.Snapshots[0], 0, kv.Changes{}.Add([]byte("key"), []byte("value"))))
	for cut := range uint64(2) {
		h = grow(t, a, h, cut+1)
		must(0, a.PutManifest(t.Context(), cutAt(h)))
	}
	return a, cutAt(h)
}

// readSmallArchive reads it as a restore does.
func readSmallArchive(ctx context.Context, a *Archive) error {
	m, err := a.Newest(ctx, time.Time{})
	if err != nil {
		return err
	}
	r, got := must(a.Read(m)), ""
	defer r.Close()
	r.Prefetch(ctx, m.OldestSeq(), func() {})
	add := func(key, value []byte) error { got += string(key) + "=" + string(value); return nil }
	end, err := r.Log(ctx, 0, m.Snapshot(0).Applied, add)
	err = errors.Join(err, r.Keys(ctx, 0, "", false, add))
	if err == nil && (got != "key=value" || end.Meta.Cut != 2) {
		return errors.New("it reads wrongly, as " + got)
	}
	return err
}

func TestNoFaultOnTheWayIsTakenForTheStoragesWord(t *testing.T) {
	long.Test(t)
	ctx, mock := t.Context(), quickMock(t)
	for name, fault := range s3test.Faults {
		t.Run(name, func(t *testing.T) {
			mock.SetProxy(nil)
			a, m := smallArchive(t, mock.URL(name))
			// The label passes, as through another proxy, so that it does not give the fault away.
			mock.SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
				if filepath.Base(r.URL.Path) == labelName {
					storage.ServeHTTP(w, r)
				} else {
					fault(w, r, storage)
				}
			})
			checked, _ := a.NewChecker().Check(ctx, m, nil, []cell.ID{0})
			audited, err := a.NewChecker().Audit(ctx, m, []cell.ID{0})
			if len(checked)+len(audited) > 0 || err == nil || Unusable(err) {
				t.Errorf("a check finds %v, and an audit %v, with %v", checked, audited, err)
			}
			if err := a.find(ctx, partName(m.Snapshot(0).Name, 0)); Unusable(err) {
				t.Error(err)
			}
			if a.find(ctx, a.ID+"/absent") == nil {
				t.Error("an absent object is found")
			}
			bundle, err := a.PutBundle(ctx, 1, nil)
			if mock.SetProxy(nil); err == nil && a.find(ctx, bundle) != nil {
				t.Error("an upload that never arrived is taken to be stored")
			}
		})
	}
}

// The fault begins at each call in turn, and outlasts the client's own tries.
func TestPatientReaderOutlastsAFaultAtAnyCall(t *testing.T) {
	long.Test(t)
	mocks := map[string]*s3test.Mock{}
	for name := range s3test.Faults {
		mocks[name] = quickMock(t)
	}
	ended := make(chan struct{})
	for name, fault := range s3test.Faults {
		go func() {
			defer func() { ended <- struct{}{} }()
			url := mocks[name].URL("prefix")
			smallArchive(t, url)
			for first, reached := int32(1), true; reached; first++ {
				var calls atomic.Int32
				mocks[name].SetProxy(func(w http.ResponseWriter, r *http.Request, storage http.Handler) {
					if n := calls.Add(1); first <= n && n < first+4 {
						fault(w, r, storage)
					} else {
						storage.ServeHTTP(w, r)
					}
				})
				a, err := OpenPatiently(t.Context(), url, func(error) {})
				if err == nil {
					err = readSmallArchive(t.Context(), a)
				}
				if reached = calls.Load() >= first; err != nil {
					t.Errorf("%s from call %d: %v", name, first, err)
				}
			}
		}()
	}
	for range s3test.Faults {
		<-ended
	}
}

func TestPatientReaderWaitsForAnUnmountedFolderButNotForALostObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, dir, warned := t.Context(), filepath.Join(t.TempDir(), "mount"), 0
		_, m := smallArchive(t, "file://"+dir)
		a := must(OpenPatiently(ctx, "file://"+dir, func(error) { warned++ }))
		must(0, os.Rename(dir, dir+".away"))
		began := time.Now()
		if err := readSmallArchive(ctx, a); err == nil || Unusable(err) || time.Since(began) < outagePatience || warned == 0 {
			t.Errorf("a folder that stays away gives %v after %v and %d warnings", err, time.Since(began), warned)
		}
		time.AfterFunc(time.Minute, func() { must(0, os.Rename(dir+".away", dir)) })
		must(0, readSmallArchive(ctx, a))

		must(0, a.remove(ctx, []string{m.Heads[0].Bundle}))
		began = time.Now()
		if err := readSmallArchive(ctx, a); !errors.Is(err, ErrMissing) || time.Since(began) > looks*LookAgain {
			t.Errorf("a lost bundle gives %v after %v", err, time.Since(began))
		}
	})
}

func TestWrongKeysAreNotWaitedOut(t *testing.T) {
	mock := quickMock(t)
	mock.SetProxy(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		http.Error(w, "<Error><Code>InvalidAccessKeyId</Code></Error>", http.StatusForbidden)
	})
	if _, err := OpenPatiently(t.Context(), mock.URL("prefix"), func(err error) { t.Fatal("it waits after", err) }); err == nil {
		t.Error("it opens")
	}
}
