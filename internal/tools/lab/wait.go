package lab

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// probeInterval is how often a wait for a port or an answer tries again.
const probeInterval = 20 * time.Millisecond

// poll calls try until it succeeds, the process has exited or ctx has ended.
func (p process) poll(ctx context.Context, try func() error) error {
	return retry(ctx, probeInterval, func() error {
		if err := try(); err != nil {
			if !p.running() {
				return fatalError{p.failure()}
			}
			return fmt.Errorf("%s: %w", p.name, err)
		}
		return nil
	})
}

// fatalError marks an error that trying again cannot mend.
type fatalError struct{ error }

// retry calls try until it succeeds or fails with a fatalError. If ctx ends
// first, the error tells what was still wrong.
func retry(ctx context.Context, interval time.Duration, try func() error) error {
	var last error
	for {
		err := try()
		if _, fatal := errors.AsType[fatalError](err); fatal || err == nil {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !clock.Sleep(ctx, interval) {
			return fmt.Errorf("%w while waiting: %w", context.Cause(ctx), last)
		}
	}
}

// each calls f for every item, many at once, and stops at the first error.
func each[T any](ctx context.Context, items []T, f func(context.Context, T) error) error {
	const width = 128
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(width)
	for _, item := range items {
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return f(ctx, item)
		})
	}
	return calls.Wait()
}

// call makes an HTTP request without a body, and fails unless the answer's
// status is 200 or one of those given.
func call(ctx context.Context, trust *tls.Config, method, url, token string, alsoGood ...int) error {
	const maxAnswerBytes = 1 << 10
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	direct := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: trust}}
	response, err := direct.Do(request)
	if err != nil {
		return err
	}
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if response.StatusCode != http.StatusOK && !slices.Contains(alsoGood, response.StatusCode) {
		err = fmt.Errorf("%s answers %s: %s", url, response.Status, strings.TrimSpace(string(answer)))
	}
	return errors.Join(err, response.Body.Close())
}
