package cold

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// GroupRows is the most rows in a group.
const GroupRows = 256/groups + 1

// seedCompressor uses every core. The usual one leaves most to callers.
var seedCompressor = sync.OnceValue(func() *zstd.Encoder { return newCompressor(runtime.GOMAXPROCS(0)) })

// Past is a made-up history, for a cluster that has never run.
type Past struct {
	// Label names the volumes. Another history, or another cluster's, must have another. Copies that are seeded apart then write the same objects.
	Label   string
	Volumes int
	// Rows visits those of one volume, counted from 1, in order of key. A numbered table's run has the newest first, and goes on
	// with GroupRows of earlier volumes, if there are so many. So nothing need be fetched to carry them. It is called concurrently.
	Rows func(volume int, visit func(key, value []byte, volume int) error) error
	// Workers bounds the volumes that are being written, among all cells.
	Workers *semaphore.Weighted
}

// Seed writes a past's volumes side by side, and adopts them in an empty folder. Unlike Build, it reads no row back.
func Seed(ctx context.Context, c Config, past Past) (volumes []*Volume, err error) {
	volumes = make([]*Volume, past.Volumes)
	for i := range volumes {
		id := sha256.Sum256(fmt.Appendf(nil, "%s\x00%d\x00%d", past.Label, c.Keys.Newest(), i))
		volumes[i] = &Volume{cell: c.Cell, id: [16]byte(id[:]), key: uint64(c.Keys.Newest()), follows: lineage(volumes[:i])}
	}
	writers, writing := errgroup.WithContext(ctx)
	for i, v := range volumes {
		err = past.Workers.Acquire(writing, 1)
		if err != nil {
			break
		}
		writers.Go(func() error {
			defer past.Workers.Release(1)
			return c.seedVolume(writing, v, i+1, past)
		})
	}
	if err := errors.Join(writers.Wait(), err); err != nil {
		return nil, err
	}
	return volumes, c.AdoptAll(ctx, volumes, ctx.Err)
}

func (c *Config) seedVolume(ctx context.Context, v *Volume, number int, past Past) error {
	w, err := c.newWriter(v, usualSizes)
	if err != nil {
		return err
	}
	w.compressor = seedCompressor()
	// source is the latest earlier volume with a row of the present group, which therefore has them all.
	var source uint32
	err = past.Rows(number, func(key, value []byte, volume int) error {
		switch {
		case volume == number:
			source = 0
		case !c.sameGroup(key, w.tally.last):
			return nil
		case source == 0:
			source = uint32(volume)
		}
		return w.add(ctx, row{key: key, value: value, source: source})
	})
	if err == nil {
		_, err = w.finish(ctx)
	}
	return err
}
