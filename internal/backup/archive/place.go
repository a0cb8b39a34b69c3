package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
)

// historyMarker is the marker of a folder of cold history.
const historyMarker = ".cellgate-history"

// Place is a bucket or a folder of cold history, as package cold needs one. It is safe for concurrent use.
type Place struct {
	url string
	// opened is nil until a call has found the storage's keys. So a store starts without them, and takes them up when they come.
	opened atomic.Pointer[Archive]
}

// NewPlace checks a URL, which is like an archive's. It calls nothing.
func NewPlace(url string) (*Place, error) {
	url, err := Resolve(url)
	if err != nil {
		return nil, err
	}
	return &Place{url: url}, nil
}

func (p *Place) open() (*Archive, error) {
	if p.opened.Load() == nil {
		b, err := openMarked(p.url, historyMarker)
		if err != nil {
			return nil, faultAt(p.url, "", err)
		}
		p.opened.CompareAndSwap(nil, &Archive{URL: p.url, bucket: b})
	}
	return p.opened.Load(), nil
}

// Begin makes a folder and its marker, without which the other calls take it to be unmounted. A bucket needs neither.
// It cannot tell a new folder from an unmounted one, so call it only while no volume should be there.
func (p *Place) Begin(ctx context.Context) error {
	a, err := p.open()
	if err != nil {
		return err
	}
	if _, isFolder := a.bucket.(folder); !isFolder {
		return nil
	}
	if err := a.find(ctx, historyMarker); !errors.Is(err, ErrMissing) {
		return err
	}
	return a.putSealed(ctx, historyMarker, nil)
}

// Put stores an object durably and as one step.
func (p *Place) Put(ctx context.Context, name string, data []byte) error {
	a, err := p.open()
	if err != nil {
		return err
	}
	return explainUnmarked(a.putSealed(ctx, name, data))
}

// Get returns as much of a range as an object has. Its error wraps fs.ErrNotExist only if the storage itself says that there is none.
func (p *Place) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	a, err := p.open()
	if err != nil {
		return nil, err
	}
	data, err := a.getRange(ctx, name, offset, length)
	return data, explainUnmarked(err)
}

func explainUnmarked(err error) error {
	if errors.Is(err, errUnmounted) {
		return fmt.Errorf("%s; if the folder is new, make that file", err.Error())
	}
	return err
}

// getRange is Get for any bucket.
func (a *Archive) getRange(ctx context.Context, name string, offset, length int) (data []byte, err error) {
	err = a.call(ctx, name, func(ctx context.Context) (err error) {
		data, err = a.bucket.getSpan(ctx, name, span{uint32(offset), uint32(length)})
		if f, isFolder := a.bucket.(folder); isFolder && errors.Is(err, ErrMissing) {
			return f.explainMissing(ctx, name)
		}
		return err
	})
	switch {
	case errors.Is(err, ErrMissing):
		return nil, a.fault(name, fs.ErrNotExist)
	case errors.Is(err, fs.ErrNotExist): // It is another file that is not there, such as that of the keys.
		return nil, errors.New(err.Error())
	}
	return data, err
}
