package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

const (
	// A place is down once its reads have done nothing but fail for downAfter.
	downAfter = 2 * time.Second
	// probeTimeout is for a call about a small object.
	probeTimeout = 5 * time.Second
	// probeName is such an object. Whether it is there means nothing.
	probeName = ".cellgate-probe"
	// maxSuspects bounds those that wait to be looked at. The routine audit finds any others.
	maxSuspects = 1024
	// maxDoubts bounds the failed reads that wait to be tried again, each of up to maxDoubtBytes.
	maxDoubts, maxDoubtBytes = 16, 512 << 10
	// keysLife spares most reads of cold rows a read of the file of keys.
	keysLife = time.Second
)

// Places has a store's places, as its configuration has them at each moment. It is safe for concurrent use.
type Places struct {
	// Sharing, unless it is nil, chooses the key that encrypts. It is set before any use.
	Sharing func(*keyring.Ring) *keyring.Ring

	config   func() *config.Cluster
	suspects chan suspect

	keys struct {
		sync.Mutex
		ring *keyring.Ring
		err  error
		of   *config.Cluster
		at   time.Time
	}

	mu    sync.Mutex
	byURL map[string]*place
	sets  map[string]*placeSet
}

// suspect is an object that a read has found missing, altered or unreadable in a place.
type suspect struct {
	object string
	in     *place
}

// placeSet is the places of the cells that share a setting.
type placeSet struct {
	*cold.Places
	all []*place
}

// NewPlaces calls none of them.
func NewPlaces(config func() *config.Cluster) *Places {
	return &Places{config: config, suspects: make(chan suspect, maxSuspects), byURL: map[string]*place{}, sets: map[string]*placeSet{}}
}

// Of returns a cell's, or nil.
func (p *Places) Of(id cell.ID) *cold.Places {
	if set := p.setOf(id); set != nil {
		return set.Places
	}
	return nil
}

// Keys returns the keys of `archive_key`, or nil without one. It reads their file again after keysLife, so that one can be added.
func (p *Places) Keys() (*keyring.Ring, error) {
	p.keys.Lock()
	defer p.keys.Unlock()
	if c := p.config(); c != p.keys.of || time.Since(p.keys.at) >= keysLife {
		p.keys.ring, p.keys.err = c.ArchiveKeys()
		p.keys.of, p.keys.at = c, time.Now()
		if p.Sharing != nil {
			p.keys.ring = p.Sharing(p.keys.ring)
		}
	}
	return p.keys.ring, p.keys.err
}

func (p *Places) setOf(id cell.ID) *placeSet { return p.setFor(p.config().HistoryOf(id)) }

func (p *Places) setFor(h *config.History) *placeSet {
	if h == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	name := strings.Join(h.At, "\n")
	if p.sets[name] != nil {
		return p.sets[name]
	}
	set := new(placeSet)
	var all []cold.Place
	for _, url := range h.At {
		if p.byURL[url] == nil {
			storage, err := archive.NewPlace(url)
			invariant.Check(err == nil, "a configuration's places have been checked")
			p.byURL[url] = newPlace(storage, url)
		}
		set.all, all = append(set.all, p.byURL[url]), append(all, p.byURL[url])
	}
	set.Places, p.sets[name] = cold.NewPlaces(p.suspect, all[0], all[1:]...), set
	set.Hold = set.haveMarks
	return set
}

func (p *Places) suspect(object string, in cold.Place) {
	select {
	case p.suspects <- suspect{object, in.(*place)}:
	default:
	}
}

// place remembers whether its storage answers. While that is down it lets only one read through at a time, and fails the others at once.
// Requests would otherwise each wait out their time, and fill the gateways' room for those that need no place.
type place struct {
	cold.Place
	url string
	// doubts has reads that have ended with no answer, which may be the fault of just their object.
	doubts chan read
	// witness is the name of a mark that it has had, and wipes counts the times that such a one has gone.
	witness atomic.Pointer[string]
	wipes   atomic.Uint64
	// noting is held to change a list of what it lacks.
	noting sync.Mutex
	// writable says that it has taken an object since the last build that failed. It is the builder's.
	writable bool

	mu sync.Mutex
	// failure is the last read's, if all have failed that began from failingSince on. Until tryingUntil it waits for the one read.
	failure      error
	failingSince time.Time
	answeredAt   time.Time
	tryingUntil  time.Time
}

// read is a range of an object.
type read struct {
	name           string
	offset, length int
}

func newPlace(storage cold.Place, url string) *place {
	return &place{Place: storage, url: url, doubts: make(chan read, maxDoubts)}
}

// own returns its name for an empty object. What that says of it need not be true of a place to which it is being copied.
func (p *place) own(name string) string {
	return fmt.Sprintf("%s-%016x", name, xxhash.Sum64String(p.url))
}

// WhyDown implements cold.Watched.
func (p *place) WhyDown() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.whyDownLocked()
}

func (p *place) whyDownLocked() error {
	if p.failure != nil && time.Since(p.failingSince) >= downAfter {
		return p.failure
	}
	return nil
}

// failing reports whether its last read has failed.
func (p *place) failing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failure != nil
}

// Get implements cold.Place.
func (p *place) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	data, err := p.get(ctx, read{name, offset, length})
	if !isAnswer(err) && p.WhyDown() == nil {
		select {
		case p.doubts <- read{name, offset, min(length, maxDoubtBytes)}:
		default:
		}
	}
	return data, err
}

func isAnswer(err error) bool { return err == nil || errors.Is(err, fs.ErrNotExist) }

func (p *place) get(ctx context.Context, r read) ([]byte, error) {
	p.mu.Lock()
	down, began := p.whyDownLocked(), time.Now()
	if down != nil && began.Before(p.tryingUntil) {
		p.mu.Unlock()
		return nil, down
	} else if down != nil {
		p.tryingUntil = began.Add(downAfter) // It may hang for long after the storage is back.
	}
	p.mu.Unlock()

	data, err := p.Place.Get(ctx, r.name, r.offset, r.length)

	p.mu.Lock()
	defer p.mu.Unlock()
	if down != nil {
		p.tryingUntil = time.Time{}
	}
	switch {
	case isAnswer(err):
		p.failure, p.answeredAt = nil, time.Now()
	case errors.Is(ctx.Err(), context.Canceled), began.Before(p.answeredAt): // Another place was quicker, or it is only this object.
	case p.failure == nil:
		p.failure, p.failingSince = err, began
	default:
		p.failure = err
	}
	return data, err
}

// look is a read in the background, of little. An object that is missing is no error.
func (p *place) look(ctx context.Context, r read) (data []byte, found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	data, err = p.get(ctx, r)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	return data, err == nil, err
}

// write stores a small object.
func (p *place) write(ctx context.Context, name string, data []byte) error {
	if err := p.WhyDown(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return p.Put(ctx, name, data)
}
