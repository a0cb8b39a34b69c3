package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
)

// Roster is the answer to GET /v1/roster.
type Roster struct {
	// Encoded is a config.Roster.
	Encoded []byte `json:"roster"`
}

// RosterChange is the body of POST /v1/roster.
type RosterChange struct {
	Roster
	// By and Summary are for the events.
	By      string `json:"by"`
	Summary string `json:"summary"`
	// Unchecked has the leader commit it though CheckRoster fails.
	Unchecked bool `json:"unchecked,omitempty"`
	// AcceptLoss has it do so though CheckPlaces fails.
	AcceptLoss bool `json:"accept_loss,omitempty"`
	// Uncommitted has any member follow it at once. The next leader commits it.
	Uncommitted bool `json:"uncommitted,omitempty"`
}

// NoRosterYet says why a cluster below version.V2 takes no roster.
const NoRosterYet = "the members commit no configuration before `cellgate found` or `cellgate upgrade finalize`: " +
	"until then, run `cellgate init` on the folder, and copy its files to every machine"

// CheckRoster refuses a roster while the members may lack one that was applied before, as they do on old folders. Any
// such is on stores at two sites, and a leap hears all sites but one. Names in brackets are those of spec/founding/roster.go.
func (s *Status) CheckRoster(next *config.Cluster) error {
	refuse := func(detail string) error {
		return &failover.Refusal{Code: failover.CodeNotNow, Detail: detail + "; --unchecked is your word that this folder is the newest"}
	}
	if !s.HasRecords() || s.Lost > 0 || slices.ContainsFunc(s.Cells, func(c Cell) bool { return c.Unconfirmed }) { // [awaitsStores]
		return refuse("the members have restarted, and stores that are silent may have a later configuration")
	}
	forked := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Rollout.Revisions)), func(name string) bool {
		n, _ := next.Named(name)
		return !n.Role.KeepsData() || next.ComesFrom(s.Rollout.Revisions[name], s.Rollout.IDs[name])
	})
	if len(forked) > 0 { // [asksStores]
		return refuse("this change does not come from the configuration that is on " + some(forked) +
			". If that is from another copy of the folder, stop each of those nodes, give it this " + config.FileName + ", and delete its followed.json")
	}
	return nil
}

// FetchRoster returns the roster of the leader, or else of the freshest member.
func (c *Client) FetchRoster(ctx context.Context) ([]byte, error) {
	s, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var answer Roster
	err = c.call(ctx, s.Member, http.MethodGet, "/v1/roster", nil, &answer)
	return answer.Encoded, err
}

// commitRoster returns once the leader has committed it. Its errors are as those of Change.
func (c *Client) commitRoster(ctx context.Context, change RosterChange) error {
	_, err := retrying(ctx, func() (*Status, error) {
		s, err := c.tryLeaderStatus(ctx)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, CommitTimeout+askTimeout)
		defer cancel()
		return s, unknownUnlessAnswered(c.call(ctx, s.Leader, http.MethodPost, "/v1/roster", change, new(struct{})))
	})
	return err
}

// errNobodyTookIt means that a roster is not known to have reached any member.
var errNobodyTookIt = errors.New("no member has taken it")

// handOutRoster gives it to each member in reach. All callers go in one order, so that of two who
// reach the same members, the first of those turns one away.
func (c *Client) handOutRoster(ctx context.Context, change RosterChange) error {
	change.Uncommitted = true
	var failures []error
	for i, m := range c.cfg.Members() {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		err := c.call(ctx, m.Name, http.MethodPost, "/v1/roster", change, new(struct{}))
		cancel()
		if HasCode(err, CodeWrongRevision) && len(failures) == i {
			return err
		}
		if err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(c.cfg.Members()) {
		return fmt.Errorf("%w:\n%v", errNobodyTookIt, errors.Join(failures...)) //nolint:errorlint // These are no refusals of the change.
	}
	return nil
}
