package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestResultsNeedTheTrialsSecret(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux's loopback addresses")
	}
	h := &Host{Name: fmt.Sprintf("127.9.%d.%d", rand.N(250), 1+rand.N(250)), Work: t.TempDir(), secret: "ours"}
	h.Loaders = []string{h.Name}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() { _ = h.serve(ctx) })
	if _, err := h.readClock(ctx); err != nil {
		t.Fatal(err)
	}
	for _, header := range []http.Header{nil, {"Authorization": {"Bearer theirs"}}} {
		for _, path := range []string{"/clock", "/samples/0/1", "/cells/0/0", "/load/0"} {
			response, err := get(ctx, "http://"+net.JoinHostPort(h.Name, resultsPort)+path, header)
			if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusUnauthorized {
				t.Errorf("%s with %v: %v, %v", path, header, response, err)
			}
		}
	}
}
