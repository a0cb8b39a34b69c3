package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config/configtest"
)

// toServer sends every request to one server.
type toServer struct{ *httptest.Server }

func (s toServer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme, r.URL.Host = "https", s.Listener.Addr().String()
	return s.Client().Transport.RoundTrip(r)
}

func TestStatusGivesTheRemedyOnceEveryMembersCertificateHasExpired(t *testing.T) {
	cfg, _ := configtest.New(t, 1, 1)
	for _, sinceExpiry := range []time.Duration{-time.Hour, time.Hour} {
		server := httptest.NewTLSServer(http.NotFoundHandler())
		t.Cleanup(server.Close)
		server.Client().Transport.(*http.Transport).TLSClientConfig.Time = func() time.Time { return server.Certificate().NotAfter.Add(sinceExpiry) }
		c := &Client{http: &http.Client{Transport: toServer{server}}, cfg: cfg}
		if _, err := c.Status(t.Context()); err == nil || strings.Contains(err.Error(), "--renew-certs") != (sinceExpiry > 0) {
			t.Errorf("%v after the expiry, status fails with %v", sinceExpiry, err)
		}
	}
}
