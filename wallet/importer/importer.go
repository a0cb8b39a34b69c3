// Package importer opens accounts in bulk, from a CSV file or from a sequence.
//
// An opening balance can never be changed, so a file is checked whole by Read
// before File.Send sends any of it, and a value that could mean two things is
// refused, not guessed. Only Options.Expected can tell a total from an account.
package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// batchesInFlight covers the wide-area round trips, and is still only a
	// fraction of a second's work for the stores.
	batchesInFlight = 64
	// retryFor outlasts a failover that is followed by another.
	retryFor = time.Minute
	// maxProblems bounds the problems that are kept. All are counted.
	maxProblems = 1000
)

// Target is a cluster to import into.
type Target struct {
	// Gateways are base URLs.
	Gateways []string
	// Token is an admin token.
	Token   string
	TLS     *tls.Config
	Regions cellgate.Regions
}

// TargetOf returns a cluster's gateways, with its admin token.
func TargetOf(cfg *config.Cluster) (t Target, err error) {
	t.Regions = cfg.Topology().Regions
	for _, gateway := range cfg.Gateways() {
		t.Gateways = append(t.Gateways, cfg.URL(gateway))
	}
	// A connection to each of 2,000 gateways would cost more than it spreads.
	rand.Shuffle(len(t.Gateways), func(i, j int) { t.Gateways[i], t.Gateways[j] = t.Gateways[j], t.Gateways[i] })
	t.Gateways = t.Gateways[:min(len(t.Gateways), batchesInFlight)]
	t.Token, err = cfg.Token(config.AdminToken)
	if err != nil {
		return t, err
	}
	t.TLS, err = cfg.ClientTLS(cell.RoleGateway)
	return t, err
}

// Problem is a row that cannot be imported.
type Problem struct {
	// Line counts from 1. For Accounts it is the place in the sequence.
	Line  int64  `json:"line"`
	Cause string `json:"cause"`
}

func (p Problem) Error() string { return fmt.Sprintf("line %d: %s", p.Line, p.Cause) }

// Problems counts bad rows, and lists the first that were found.
type Problems struct {
	Count int64     `json:"count"`
	List  []Problem `json:"list,omitempty"`
}

func (p *Problems) add(line int64, format string, args ...any) {
	p.Count++
	if len(p.List) < maxProblems {
		p.List = append(p.List, Problem{line, fmt.Sprintf(format, args...)})
	}
}

func (p *Problems) sort() {
	slices.SortStableFunc(p.List, func(a, b Problem) int { return cmp.Compare(a.Line, b.Line) })
}

// Summary says what an import did.
type Summary struct {
	Opened int64 `json:"opened"`
	// Existing counts the rows whose account already had that opening balance,
	// perhaps from a first attempt whose answer was lost.
	Existing int64 `json:"existing"`
	// Conflicts are the rows whose account had another. It is left as it was.
	Conflicts Problems `json:"conflicts"`
}

// Accounts opens each account with its balance, and is safe to run again.
// progress, if not nil, gets the number done so far, one call at a time.
func Accounts(ctx context.Context, target Target, accounts iter.Seq2[string, int64], progress func(done int64)) (Summary, error) {
	return send(ctx, target, progress, func(yield func([]row, error) bool) {
		b := batcher{regions: target.Regions}
		var n int64
		for id, balance := range accounts {
			n++
			if filled, ok := b.add(row{client.Opening{ID: id, Balance: balance}, n}); ok && !yield(filled.decode()) {
				return
			}
		}
		for partial := range b.rest {
			if !yield(partial.decode()) {
				return
			}
		}
	})
}

// send imports the batches, and stops at the first that fails. The summary then
// covers those that were answered.
func send(ctx context.Context, target Target, progress func(int64), batches iter.Seq2[[]row, error]) (Summary, error) {
	c, err := client.New(client.Config{Gateways: target.Gateways, Token: target.Token, TLS: target.TLS, RetryFor: retryFor})
	if err != nil {
		return Summary{}, err
	}
	defer c.Close()
	s := sender{client: c, regions: target.Regions, progress: progress}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(batchesInFlight)
	for rows, err := range batches {
		err = cmp.Or(err, running.Err())
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error { return s.send(running, rows) })
	}
	err = group.Wait()
	s.summary.Conflicts.sort()
	return s.summary, err
}

type sender struct {
	client  *client.Client
	regions cell.Regions

	mu       sync.Mutex
	summary  Summary
	done     int64
	progress func(int64)
}

func (s *sender) send(ctx context.Context, rows []row) error {
	accounts := make([]client.Opening, len(rows))
	for i, r := range rows {
		accounts[i] = r.Opening
	}
	answer, err := s.client.ImportBatch(ctx, accounts)
	if err == nil && answer.Opened+answer.Existing+len(answer.Conflicts) != len(rows) {
		err = fmt.Errorf("the answer does not cover the %d accounts sent", len(rows))
	}
	if err != nil {
		return fmt.Errorf("import into cell %d: %w", s.regions.CellOf(rows[0].ID), err)
	}
	s.record(rows, answer)
	return nil
}

func (s *sender) record(rows []row, answer client.Imported) {
	opening := make(map[string]client.Opening, len(answer.Conflicts))
	for _, c := range answer.Conflicts {
		opening[c.ID] = c
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.summary.Opened += int64(answer.Opened)
	s.summary.Existing += int64(answer.Existing)
	for _, r := range rows {
		if was, ok := opening[r.ID]; ok && was != r.Opening {
			s.summary.Conflicts.add(r.line, "account %q was opened earlier with balance %s, not %s", r.ID, money(was), money(r.Opening))
		}
	}
	s.done += int64(len(rows))
	if s.progress != nil {
		s.progress(s.done)
	}
}
