package cold

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// bucket is the least that a Place needs of S3.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(t *testing.T, location string) *bucket {
	u, err := url.Parse(location)
	must(t, err)
	client, err := minio.New(strings.TrimPrefix(u.Query().Get("endpoint"), "http://"), &minio.Options{Creds: credentials.NewEnvAWS(), Region: u.Query().Get("region")})
	must(t, err)
	return &bucket{client, u.Host, u.Path[1:] + "/"}
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b *bucket) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	var options minio.GetObjectOptions
	_ = options.SetRange(int64(offset), int64(offset+length-1))
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case minio.InvalidRange:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func TestHistoryInARealS3Server(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("the server takes 20 s to store its first object")
	}
	urlOf := s3test.Start(t)
	near, far := openBucket(t, urlOf("near")), openBucket(t, urlOf("far"))
	r := newRig(t, 1, func(c *Config) { c.Places, c.Keys = NewPlaces(nil, near, far), keysOf(t, "a") })
	for step := range 3 {
		c := payments("ann", 30*step+1, 30*step+30)
		maps.Copy(c, payments("bob", step+1, step+1))
		r.goCold(c, true)
	}
	var names []string
	for object := range near.client.ListObjectsIter(t.Context(), near.name, minio.ListObjectsOptions{Prefix: near.prefix, Recursive: true}) {
		must(t, object.Err)
		names = append(names, strings.TrimPrefix(object.Key, near.prefix))
	}
	spoil := func(b *bucket, i int) {
		data, err := b.Get(t.Context(), names[i], 0, maxObjectBytes)
		must(t, err)
		data[len(data)/2]++
		switch i % 3 {
		case 0:
			err = b.client.RemoveObject(t.Context(), b.name, b.prefix+names[i], minio.RemoveObjectOptions{})
		case 1:
			err = b.Put(t.Context(), names[i], data[:30])
		default:
			err = b.Put(t.Context(), names[i], data)
		}
		must(t, err)
	}
	for _, b := range []*bucket{near, far} {
		for i := range names {
			spoil(b, i)
		}
		must(t, r.compare())
		r.page("ann", 90, 90)
		if mended, err := r.audit(); err != nil || mended != len(names) {
			t.Fatalf("it mended %d of %d: %v", mended, len(names), err)
		}
	}
	spoil(near, 1)
	spoil(far, 1)
	if err := r.compare(); !errors.Is(err, ErrDamaged) {
		t.Errorf("an object that both have lost gave %v", err)
	}
}
