package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// CommitTimeout is how long a member waits for a change to commit.
	CommitTimeout = 5 * time.Second
	// A change is sent again, up to changeAttempts times in all, while it is
	// certain that it has had no effect.
	changeAttempts = 10
	changePause    = 300 * time.Millisecond
)

// Change is the body of POST /v1/changes.
type Change struct {
	failover.Request
	// DryRun checks the change and describes it, but does not make it.
	DryRun bool `json:"dry_run,omitempty"`
}

// Outcome describes a change that was accepted.
type Outcome struct {
	failover.Change
	DryRun bool `json:"dry_run"`
	// Applied is a Status.Applied from which the change shows.
	Applied uint64 `json:"applied"`
}

// Event is one move of a cell or, if Cell is nil, an operator's change.
type Event struct {
	Seq   uint64     `json:"seq"`
	Time  time.Time  `json:"time"`
	Cell  *cell.ID   `json:"cell,omitempty"`
	Epoch cell.Epoch `json:"epoch,omitempty"`
	State cell.State `json:"state,omitempty"`
	// Placement is the new record's; while catching up, it is the next pair.
	Placement
	Cause failover.Cause `json:"cause"`
	// Store is the store that gave cause, and By the operator who asked.
	Store string `json:"store,omitempty"`
	By    string `json:"by,omitempty"`
	Note  string `json:"note,omitempty"`
}

// Events is the answer to GET /v1/events, oldest first.
type Events struct {
	Events []Event `json:"events"`
}

// Table is the answer to GET /v1/table, for an edge load balancer.
type Table struct {
	// Homes has each cell's home site, by cell.
	Homes []string `json:"homes"`
}

// Events returns the kept events whose Seq is above after, from the leader or
// else the freshest member.
func (c *Client) Events(ctx context.Context, after uint64) ([]Event, error) {
	s, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	return c.events(ctx, s, "/v1/events", after)
}

// Actions is like Events for operators' changes and imports, which are kept for longer.
func (c *Client) Actions(ctx context.Context, after uint64) ([]Event, error) {
	s, err := c.Status(ctx)
	if err == nil {
		s, err = c.requireUpgraded(ctx, s)
	}
	if err != nil {
		return nil, err
	}
	return c.events(ctx, s, "/v1/events/operators", after)
}

// events asks the member whose view s is.
func (c *Client) events(ctx context.Context, s *Status, path string, after uint64) ([]Event, error) {
	if s.FromLeader() && s.LastEvent < after {
		after = 0 // The numbers start again when the controller's disks are lost.
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var answer Events
	err := c.call(ctx, s.Member, http.MethodGet, fmt.Sprint(path, "?after=", after), nil, &answer)
	return answer.Events, err
}

// Change asks the leader for a change, and returns once that is committed. After
// a *Problem with any code but CodeUnknown, the change was not made.
func (c *Client) Change(ctx context.Context, change Change) (*Outcome, error) {
	return retrying(ctx, func() (*Outcome, error) { return c.tryChange(ctx, change) })
}

// LeaderStatus is Status for one who will base a change on it. Another member may have restarted, and know nothing.
func (c *Client) LeaderStatus(ctx context.Context) (*Status, error) {
	return retrying(ctx, func() (*Status, error) { return c.tryLeaderStatus(ctx) })
}

// retrying outlasts an election, and a change that came first.
func retrying[T any](ctx context.Context, try func() (*T, error)) (*T, error) {
	for attempt := 1; ; attempt++ {
		answer, err := try()
		if attempt == changeAttempts || !mayRetry(err) {
			return answer, err
		}
		if !clock.Sleep(ctx, changePause) {
			return nil, err
		}
	}
}

func mayRetry(err error) bool { return HasCode(err, CodeNotLeader) || HasCode(err, CodeOvertaken) }

func (c *Client) tryLeaderStatus(ctx context.Context) (*Status, error) {
	s, err := c.Status(ctx)
	if err == nil && !s.FromLeader() {
		return nil, &Problem{Status: http.StatusServiceUnavailable, Code: CodeNotLeader, Detail: "the controller has no leader within reach, so nothing was changed"}
	}
	return s, err
}

func (c *Client) tryChange(ctx context.Context, change Change) (*Outcome, error) {
	s, err := c.tryLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	return c.changeAt(ctx, s.Leader, change)
}

func (c *Client) changeAt(ctx context.Context, leader string, change Change) (*Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, CommitTimeout+askTimeout)
	defer cancel()
	outcome := new(Outcome)
	err := c.call(ctx, leader, http.MethodPost, "/v1/changes", change, outcome)
	if !change.DryRun {
		err = unknownUnlessAnswered(err)
	}
	if err != nil {
		return nil, err
	}
	return outcome, nil
}

// unknownUnlessAnswered takes the error of a call that asked for a change.
func unknownUnlessAnswered(err error) error {
	if _, answered := errors.AsType[*Problem](err); err != nil && !answered {
		return &Problem{Status: http.StatusGatewayTimeout, Code: CodeUnknown, Detail: "the change may or may not have been made: " + err.Error()}
	}
	return err
}
