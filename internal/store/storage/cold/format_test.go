package cold

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"maps"
	"os"
	"testing"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/format-1.json anew, which is right only until a release has written volumes")

// Volumes are kept for ever, so a change to a layout, a hash or the derivation of keys must fail here.
func TestVolumesOfFormat1StillRead(t *testing.T) {
	const path = "testdata/format-1.json"
	var saved struct {
		Volumes [][]byte
		Objects map[string][]byte
	}
	steps := []changes{payments("ann", 250, 255), payments("ann", 256, 258), payments("ann", 259, 260)}
	if *rewrite {
		r := newRig(t, 1, nil)
		for _, c := range steps {
			saved.Volumes, r.Keys = append(saved.Volumes, r.goCold(c, true).Encode()), keysOf(t, "a")
		}
		saved.Objects = r.places[0].objects
		text, err := json.MarshalIndent(saved, "", "\t")
		must(t, errors.Join(err, os.WriteFile(path, append(text, '\n'), 0o600)))
	}
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, json.Unmarshal(text, &saved)))
	r := newRig(t, 1, func(c *Config) { c.Keys = keysOf(t, "a", "b") })
	r.places[0].objects = saved.Objects
	for i, c := range steps {
		v, err := DecodeVolume(saved.Volumes[i])
		must(t, err)
		r.replace(r.Adopt(t.Context(), v, c.rows(), noRest))
		maps.Copy(r.rows, c)
	}
	_, err = r.audit()
	must(t, errors.Join(err, r.compare()))
}

func FuzzVolume(f *testing.F) {
	r := newRig(f, 1, nil)
	f.Add(r.goCold(payments("ann", 1, 30), true).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		v, err := DecodeVolume(data)
		if err != nil {
			return
		}
		fresh := newRig(t, 1, func(c *Config) { c.Places = r.Places })
		if h, err := fresh.Adopt(t.Context(), v, payments("ann", 1, 30).rows(), noRest); err == nil {
			fresh.replace(h, nil)
			fresh.rows = r.rows
			_ = fresh.compare() // An error is fine.
		}
	})
}

// FuzzBlocks stands for a builder that has gone wrong: it gives any blocks their right hashes. No reader may
// panic, and if the audit passes, a lookup must find all that a scan does.
func FuzzBlocks(f *testing.F) {
	a, b := row{key: []byte("ka"), value: []byte("1")}, row{key: ledgerKey("ann", 1), value: []byte("2")}
	blockOf := func(rows ...row) []byte {
		var c columns
		for _, r := range rows {
			c.add(r, a.key)
		}
		return c.take()
	}
	f.Add(blockOf(a), []byte("l"), blockOf(b), []byte("m"), []byte{}, []byte{}, []byte{})
	f.Add(blockOf(a, b), []byte("l"), []byte{}, []byte{}, []byte{1}, []byte{2}, []byte{3})
	f.Fuzz(func(t *testing.T, first, firstEnd, second, secondEnd, directory, entries, manifest []byte) {
		r := newRig(t, 1, nil)
		w, err := r.newWriter(r.newVolume(), usualSizes)
		must(t, err)
		add := func(plain, end []byte) {
			_ = eachRow(plain, func(r row) { _ = w.tally.add(r) })
			must(t, w.endBlock(t.Context(), plain, end, false))
		}
		add(first, firstEnd)
		add(second, secondEnd)
		w.directory, w.tally.entries = append(w.directory, directory...), append(w.tally.entries, entries...)
		must(t, w.endPart(t.Context(), secondEnd))
		w.manifest = append(w.manifest, manifest...)
		v, err := w.finish(t.Context())
		must(t, err)
		_, unsound := r.AuditVolume(t.Context(), v, noRest)
		h, err := r.Adopt(t.Context(), v, nil, noRest)
		if err != nil {
			return
		}
		r.replace(h, nil)
		err = r.Scan(t.Context(), 0, 1, nil, []byte{0xff}, func(key, value []byte) bool {
			if got, err := r.Get(t.Context(), key); unsound == nil && !bytes.Equal(got, value) {
				t.Errorf("%q is %q, and in a scan %q: %v", key, got, value, err)
			}
			return true
		})
		if unsound == nil {
			must(t, err)
		}
	})
}

func FuzzLists(f *testing.F) {
	p := part{end: []byte("l"), object: object{size: 100}, directory: block{length: 10}, fingerprints: block{length: 10}}
	c := codec.Writer(nil)
	p.code(&c)
	f.Add(c.Buffer())
	f.Fuzz(func(t *testing.T, data []byte) {
		parts, _ := parseManifest(new(Volume), data)
		for _, p := range parts {
			if p.directory.offset < headerBytes || p.fingerprints.offset+p.fingerprints.length != p.size {
				t.Fatalf("%+v lies outside its object", p)
			}
		}
		_ = eachBlock(&part{directory: block{offset: 1000}}, data, func(b rowBlock) bool {
			if b.length <= 0 || b.offset+b.length > 1000 {
				t.Fatalf("%+v lies outside its part", b)
			}
			return true
		})
		_ = eachEntry(data, 5, func(e index.Entry) error {
			if e.Volume == 0 || e.Volume > 5 {
				t.Fatalf("%+v is of no volume", e)
			}
			return nil
		})
	})
}
