package archive

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3 is a bucket in S3-compatible storage.
type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

// openS3 takes a resolved URL. The client calls no address but the endpoint: its keys
// come from the environment or the shared credentials file, and it is told its region.
func openS3(u *url.URL) (bucket, error) {
	keys := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if value, err := keys.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, errors.New("this process has no S3 keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE")
	}
	scheme, host, _ := strings.Cut(u.Query().Get("endpoint"), "://")
	transport, err := minio.DefaultTransport(scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.New(host, &minio.Options{Creds: keys, Secure: scheme == "https", Region: u.Query().Get("region"), MaxRetries: 3, Transport: strictListings{transport}})
	return &s3{client, u.Host, strings.TrimLeft(u.Path+"/", "/")}, err
}

// strictListings fails a page of a listing that is something else, such as a proxy's
// notice. The client would take any XML or HTML for an empty last page.
type strictListings struct{ http.RoundTripper }

func (t strictListings) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := t.RoundTripper.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusOK || !req.URL.Query().Has("list-type") {
		return resp, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxObjectBytes))
	if err != nil {
		return nil, err
	}
	// Servers differ in what they call the page, but all say whether it is the last.
	var page struct{ IsTruncated *bool }
	if xml.Unmarshal(body, &page) != nil || page.IsTruncated == nil {
		return nil, errors.New("the answer is not a listing")
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

func (s *s3) find(ctx context.Context, name string) error {
	_, err := s.client.StatObject(ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return ErrMissing
	}
	return err
}

func (s *s3) put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (s *s3) get(ctx context.Context, name string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, ErrMissing
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maxObjectBytes))
}

func (s *s3) list(ctx context.Context, folder, after string, visit func(string) bool) error {
	options := minio.ListObjectsOptions{Prefix: s.prefix + folder, Recursive: true}
	if after != "" {
		options.StartAfter = s.prefix + after
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return object.Err
		}
		// Consoles make such an object to show an empty folder.
		if !strings.HasSuffix(object.Key, "/") && !visit(strings.TrimPrefix(object.Key, s.prefix)) {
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
