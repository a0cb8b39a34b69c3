package archive

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// hostRecorder answers every call itself, so nothing leaves the process.
type hostRecorder struct{ host string }

func (r *hostRecorder) RoundTrip(req *http.Request) (*http.Response, error) {
	r.host = req.URL.Host
	return &http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader("<Error><Code>NoSuchKey</Code></Error>"))}, nil
}

func TestNoCallGoesBeyondTheEndpointAndItsRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for options, want := range map[string]string{
			"https://storage.example:9000&region=any":   "storage.example:9000",
			"http://[::1]:80&region=any":                "[::1]",
			"https://storage.googleapis.com&region=any": "ledger.storage.googleapis.com",
			"https://s3.amazonaws.com&region=eu-west-1": "ledger.s3.dualstack.eu-west-1.amazonaws.com",
			"https://s3.amazonaws.com&region=eu-new-9":  "",
		} {
			calls := new(hostRecorder)
			b := must(newS3(must(url.Parse("s3://ledger?endpoint="+options)), credentials.NewStaticV4("key", "secret", ""), calls))
			if _, err := b.get(t.Context(), labelName); calls.host != want {
				t.Errorf("with %s it calls %q, and ends with %v", options, calls.host, err)
			}
		}
	})
}
