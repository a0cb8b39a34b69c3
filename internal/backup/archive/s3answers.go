package archive

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 defines an ETag by it.
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// A proxy or a balancer may answer in the storage's place, with any status. This file tells the two
// apart, so that only the storage's own word shows an object to be stored, missing or damaged.

// strictAnswers fails an answer that is not S3's. The client would take any 404 for a
// missing object, and any 200 for a stored one, or for the empty last page of a listing.
type strictAnswers struct{ http.RoundTripper }

func (t strictAnswers) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := t.RoundTripper.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	failed, lists := resp.StatusCode >= http.StatusMultipleChoices, req.URL.Query().Has("list-type")
	isObject := req.Method == http.MethodGet && !lists && resp.Header.Get("Last-Modified") != ""
	if !failed && (isObject || req.Method == http.MethodPost || req.Method == http.MethodDelete) {
		return resp, nil // An object has its checksum, and the client checks the answer to a removal.
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxObjectBytes))
	if err != nil {
		return nil, err
	}
	var answer struct {
		Code        string
		IsTruncated *bool
	}
	var genuine bool
	switch parsed := xml.Unmarshal(body, &answer) == nil; {
	case failed:
		genuine = parsed && answer.Code != ""
	case lists: // Servers differ in what they call a page, but all say whether it is the last.
		genuine = parsed && answer.IsTruncated != nil
	case req.Method == http.MethodPut:
		genuine = len(bytes.TrimSpace(body)) == 0 && resp.Header.Get("ETag") != ""
	}
	if !genuine {
		return nil, fmt.Errorf("the answer, with status %d, is not one of S3: %.80q", resp.StatusCode, body)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

var errGarbled = errors.New("what arrived is not what the storage holds")

// confirm reads the object again. A proxy's page, or a body that was cut short, may come
// twice too, so the storage must also vouch for it: by its digest, or by the size that it lists.
func (s *s3) confirm(ctx context.Context, name string, data []byte) error {
	again, etag, err := s.read(ctx, name, minio.GetObjectOptions{}, maxObjectBytes)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(again, data):
		return errGarbled
	case hasMagic(data) && etag == fmt.Sprintf("%x", md5.Sum(data)): //nolint:gosec // As above.
		return nil
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + name, Recursive: true}) {
		if object.Err != nil || object.Key == s.prefix+name && object.Size == int64(len(data)) {
			return object.Err
		}
	}
	return errGarbled
}

// refused reports whether a call failed for how it was set up, as with wrong keys or no such bucket.
func refused(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	answer, answered := errors.AsType[minio.ErrorResponse](err)
	return untrusted || answered && answer.StatusCode >= http.StatusMultipleChoices && answer.StatusCode < http.StatusRequestTimeout && answer.Code != "RequestTimeout"
}
