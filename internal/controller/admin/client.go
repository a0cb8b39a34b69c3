package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// askTimeout bounds a question to one member, which may be frozen or cut off.
	askTimeout = 3 * time.Second
	// leaderGrace is how much longer the leader is awaited once another member
	// has answered. It covers a TLS handshake with the furthest site.
	leaderGrace    = 700 * time.Millisecond
	maxAnswerBytes = 16 << 20
)

// Problem is an error answer, in the form of RFC 9457.
type Problem struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// Config comes with CodeUnauthorized, so that a caller can tell whose files are the older.
	Config *ConfigRevision `json:"config,omitempty"`
}

// ConfigRevision names the configuration that a member runs on. None of it is secret.
type ConfigRevision struct {
	Member   string `json:"member"`
	Cluster  string `json:"cluster"`
	Revision uint64 `json:"revision"`
	ID       string `json:"id"`
}

func (p *Problem) Error() string { return p.Detail }

// The codes of a Problem, besides those of a failover.Refusal. Only after
// CodeUnknown may a change have been made.
const (
	CodeInvalid       = "invalid_request"
	CodeUnauthorized  = "unauthorized"
	CodeOvertaken     = "overtaken"
	CodeWrongRevision = "wrong_revision"
	CodeNotLeader     = "not_leader"
	CodeOverloaded    = "overloaded"
	CodeUnknown       = "outcome_unknown"
)

// HasCode reports whether err is a Problem with this code.
func HasCode(err error, code string) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Code == code
}

// Client calls the members of one cluster. It is safe for concurrent use.
type Client struct {
	http  *http.Client
	token string
	cfg   *config.Cluster
}

// NewClient returns a client that uses the cluster's admin token.
func NewClient(cfg *config.Cluster) (*Client, error) {
	token, err := cfg.Token(config.AdminToken)
	if err != nil {
		return nil, err
	}
	client, err := cfg.HTTPClient(cell.RoleController)
	if err != nil {
		return nil, err
	}
	return &Client{http: client, token: token, cfg: cfg}, nil
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Status asks all members at once. It returns the leader's view as soon as that
// comes, or else the freshest view, so no one member can hold it up.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	type answer struct {
		status *Status
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	members := c.cfg.Members()
	answers := make(chan answer, len(members))
	for _, m := range members {
		go func() {
			s := new(Status)
			err := c.call(ctx, m.Name, http.MethodGet, "/v1/status", nil, s)
			if err == nil && len(s.Cells) != cell.Count {
				err = fmt.Errorf("%s described %d cells", m.Name, len(s.Cells))
			}
			answers <- answer{s, err}
		}()
	}
	var (
		best *Status
		errs []error
	)
	// Cancelling ends the calls that are left, and the loop collects them all.
	defer cancel()
	for range members {
		a := <-answers
		if a.err != nil {
			errs = append(errs, a.err)
			continue
		}
		if best == nil {
			defer time.AfterFunc(leaderGrace, cancel).Stop()
		}
		if best == nil || a.status.fresherThan(best) {
			best = a.status
		}
		if best.FromLeader() {
			cancel()
		}
	}
	if best == nil {
		if i := slices.IndexFunc(errs, func(err error) bool { return HasCode(err, CodeUnauthorized) }); i >= 0 {
			return nil, errs[i]
		}
		if slices.ContainsFunc(errs, isExpiry) {
			errs = append(errs, errExpired)
		}
		return nil, fmt.Errorf("no controller member answered:\n%w", errors.Join(errs...))
	}
	if c.cfg.Revision > best.Rollout.Revision { // The caller's files have reached no node yet.
		best.Rollout.Revision = c.cfg.Revision
		best.Findings = best.Diagnose()
	}
	return best, nil
}

var errExpired = errors.New("certificate_expired: if this machine's clock is right, run `cellgate init` with --renew-certs, and copy the files to every machine")

func isExpiry(err error) bool {
	invalid, ok := errors.AsType[x509.CertificateInvalidError](err)
	return ok && invalid.Reason == x509.Expired
}

// FromLeader reports whether this is the leader's own view.
func (s *Status) FromLeader() bool { return s.Leader != "" && s.Leader == s.Member }

// HasRecords reports whether the member knows the cells' records, as it does not before a founding or on an empty disk.
func (s *Status) HasRecords() bool { return s.Cells[0].Epoch > 0 }

func (s *Status) fresherThan(o *Status) bool {
	if order := s.Incarnation.Founded.Compare(o.Incarnation.Founded); order != 0 {
		return order > 0 // Terms say nothing across incarnations.
	}
	// A member that has just booted is a term ahead of any leader, and knows no more.
	if s.FromLeader() != o.FromLeader() {
		leader, other := s, o
		if o.FromLeader() {
			leader, other = o, s
		}
		return s.FromLeader() == (other.Leader == "" || other.Term <= leader.Term)
	}
	if s.FromLeader() {
		return s.Applied > o.Applied || s.Applied == o.Applied && s.Term > o.Term
	}
	// A member that is cut off takes all the rest for dead. Ties go by name, so that
	// the view does not depend on who answered first.
	worth := func(v *Status) int { return v.MembersHeard() * count(v.HasRecords()) }
	return cmp.Or(cmp.Compare(worth(s), worth(o)), cmp.Compare(s.Applied, o.Applied), cmp.Compare(o.Member, s.Member)) > 0
}

// MemberAt names a site's member.
func (c *Client) MemberAt(site string) string {
	for _, m := range c.cfg.Members() {
		if m.SiteName == site {
			return m.Name
		}
	}
	return ""
}

// AskStore has a member pass an order of package verify to a store.
func (c *Client) AskStore(ctx context.Context, member, store string, order, report any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return c.call(ctx, member, http.MethodPost, "/v1/stores/"+url.PathEscape(store)+"/verify", order, report)
}

// FolderCheck is what a member found on reading its files from the disk.
type FolderCheck struct {
	// Damage is empty if they were whole. The member writes a damaged file again.
	Damage string `json:"damage,omitempty"`
}

// CheckFolder has a member read all that its next start needs.
func (c *Client) CheckFolder(ctx context.Context, member string) (check FolderCheck, err error) {
	err = c.call(ctx, member, http.MethodPost, "/v1/verify", nil, &check)
	return check, err
}

// call makes one request of one member, and decodes the answer into out.
func (c *Client) call(ctx context.Context, member, method, path string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return err
		}
	}
	return c.send(ctx, member, method, path, &body, out)
}

func (c *Client) send(ctx context.Context, member, method, path string, body io.Reader, out any) error {
	node, ok := c.cfg.Named(member)
	if !ok {
		return fmt.Errorf("the configuration has no member %q", member)
	}
	req, err := http.NewRequestWithContext(ctx, method, c.cfg.URL(node)+path, body)
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	req.Header.Set("Content-Type", "application/json")
	resp, err := c.http.Do(req)
	if err != nil {
		return fmt.Errorf("%s: %w", member, err)
	}
	defer resp.Body.Close()
	answer := json.NewDecoder(io.LimitReader(resp.Body, maxAnswerBytes))
	if resp.StatusCode != http.StatusOK {
		problem := new(Problem)
		if answer.Decode(problem) != nil || problem.Code == "" {
			return fmt.Errorf("%s answered %s", member, resp.Status)
		}
		return problem
	}
	if err := answer.Decode(out); err != nil {
		return fmt.Errorf("read the answer of %s: %w", member, err)
	}
	return nil
}
