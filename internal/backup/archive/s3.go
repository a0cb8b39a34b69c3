package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// s3 is a bucket in S3-compatible storage.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
	backoff        *backoff
}

// openS3 takes a resolved URL. The client calls only the endpoint, through the environment's
// proxy if there is one: it fetches no keys, follows no redirect, and is told its region. The library may still pick the host: see ownHost.
func openS3(u *url.URL) (bucket, error) {
	keys := credentials.New(storedKeys{})
	if _, err := keys.GetWithContext(nil); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(strings.HasPrefix(u.Query().Get("endpoint"), "https:"))
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // A new connection needs several round trips to gain speed.
	return newS3(u, keys, transport)
}

func newS3(u *url.URL, keys *credentials.Credentials, transport http.RoundTripper) (bucket, error) {
	scheme, host, _ := strings.Cut(u.Query().Get("endpoint"), "://")
	b := &backoff{RoundTripper: ownHost{transport, host, u.Query().Get("region")}}
	client, err := minio.New(host, &minio.Options{Creds: keys, Secure: scheme == "https", Region: u.Query().Get("region"), MaxRetries: 3, Transport: strictAnswers{b}})
	return &s3{client, u.Host, strings.TrimLeft(u.Path+"/", "/"), b}, err
}

// ownHost refuses a call to any host but the endpoint, a name beneath it, or Amazon's for the region. The library
// puts the bucket before the name of some providers. For Amazon's public endpoints it takes the host from
// its own table of regions, and that of us-east-1 for a region which it does not know.
type ownHost struct {
	http.RoundTripper
	endpoint, region string
}

func (t ownHost) RoundTrip(req *http.Request) (*http.Response, error) {
	host, endpoint := "."+req.URL.Hostname(), url.URL{Host: t.endpoint}
	if strings.HasSuffix(host, "."+endpoint.Hostname()) || s3utils.IsAmazonEndpoint(endpoint) && strings.Contains(host, t.region+".amazonaws.com") {
		return t.RoundTripper.RoundTrip(req)
	}
	if req.Body != nil {
		_ = req.Body.Close() // It is in memory.
	}
	return nil, fmt.Errorf("the S3 library would call %s, which is neither the endpoint nor in the region %q", req.URL.Host, t.region)
}

// find reads an object's first bytes. The answer to a HEAD has no body, by which to tell that it is the storage's.
func (s *s3) find(ctx context.Context, name string) error {
	data, err := s.getSpan(ctx, name, span{size: uint32(len(magic))})
	if err == nil && !hasMagic(data) {
		data, err = s.get(ctx, name)
		if err == nil && !hasMagic(data) {
			err = s.confirm(ctx, name, data)
		}
	}
	return err
}

func (s *s3) put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (s *s3) get(ctx context.Context, name string) ([]byte, error) {
	data, _, err := s.read(ctx, name, minio.GetObjectOptions{}, maxObjectBytes)
	return data, err
}

// getSpan returns the object's first bytes if the server ignores ranges. Those fail their checksum, and the whole is then read.
func (s *s3) getSpan(ctx context.Context, name string, part span) ([]byte, error) {
	var options minio.GetObjectOptions
	_ = options.SetRange(int64(part.offset), int64(part.offset)+int64(part.size)-1) // No span is empty.
	data, _, err := s.read(ctx, name, options, int64(part.size))
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil, nil
	}
	return data, err
}

func (s *s3) read(ctx context.Context, name string, options minio.GetObjectOptions, maxBytes int64) (data []byte, etag string, err error) {
	body, info, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, "", ErrMissing
	} else if err != nil {
		return nil, "", err
	}
	defer body.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), maxBytes)+bytes.MinRead))
	_, err = buffer.ReadFrom(io.LimitReader(body, maxBytes))
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", errGarbled, err)
	}
	return buffer.Bytes(), info.ETag, err
}

func (s *s3) list(ctx context.Context, l listing, visit func(string) bool) error {
	options := minio.ListObjectsOptions{Prefix: s.prefix + l.folder, Recursive: !l.shallow}
	if l.after != "" {
		options.StartAfter = s.prefix + l.after
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return object.Err
		}
		// Consoles make an object whose name ends in a slash to show an empty folder.
		marker := strings.HasSuffix(object.Key, "/") && (!l.shallow || object.Key == options.Prefix)
		if !marker && !visit(strings.TrimPrefix(object.Key, s.prefix)) {
			return nil
		}
	}
	return ctx.Err()
}

func (s *s3) remove(ctx context.Context, names []string) (err error) {
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: s.prefix + name}
	}
	close(objects)
	for failure := range s.client.RemoveObjects(ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
		err = failure.Err
	}
	return err
}
