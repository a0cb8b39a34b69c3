package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/controller/web"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
)

// Limits on the admin API.
const (
	maxAdminCalls  = 64
	maxChangeBytes = 16 << 10
)

var adminLimits = node.HTTPLimits{Conns: 256, PerSecond: 500}

func (c *controller) serveAdmin(ctx context.Context, listener net.Listener) error {
	if err := c.node.Serve(ctx, listener, c.routes(), adminLimits); err != nil {
		return fmt.Errorf("serve the admin API: %w", err)
	}
	return nil
}

// routes puts the API under /v1/, all of it behind the admin token, and the web page at /.
func (c *controller) routes() *http.ServeMux {
	mux, slots := http.NewServeMux(), make(chan struct{}, maxAdminCalls)
	for pattern, h := range map[string]handler{
		"GET /v1/status":                  c.getStatus,
		"GET /v1/events":                  c.getEvents((*failover.State).Events),
		"GET /v1/events/operators":        c.getEvents((*failover.State).Actions),
		"GET /v1/table":                   c.getTable,
		"GET /v1/table.map":               c.getTableMap,
		"GET /v1/traffic":                 c.getTraffic,
		"GET /v1/top":                     c.getTop,
		"GET /v1/locate":                  c.getLocate,
		"GET /v1/members":                 c.getMembers,
		"GET /v1/roster":                  c.getRoster,
		"POST /v1/roster":                 c.postRoster,
		"POST /v1/changes":                c.postChange,
		"POST /v1/verify":                 c.postCheckFolder,
		"POST /v1/stores/{store}/verify":  c.postVerify,
		"POST /v1/stores/{store}/restore": c.postRestore,
	} {
		mux.Handle(pattern, gzhttp.GzipHandler(c.guard(slots, h)))
	}
	mux.HandleFunc("OPTIONS /v1/", allowBrowsers)
	web.Mount(mux)
	return mux
}

// allowBrowsers lets a page that one member served read from another. Any origin
// may: there are no cookies, so only a page that was given the token gets an answer.
func allowBrowsers(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Headers", "Authorization")
	w.Header().Set("Access-Control-Max-Age", "600")
}

// handler answers a request, or else returns an error and writes nothing.
type handler func(http.ResponseWriter, *http.Request) error

func (c *controller) guard(slots chan struct{}, h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		allowBrowsers(w, r)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if cfg := c.node.Config(); !cfg.AcceptsHeader(config.AdminToken, r.Header.Get("Authorization")) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			writeProblem(w, &admin.Problem{
				Status: http.StatusUnauthorized, Code: admin.CodeUnauthorized, Detail: "this call needs the cluster's admin token",
				Config: &admin.ConfigRevision{Member: c.node.Self.Name, Cluster: cfg.ID, Revision: cfg.Revision, ID: cfg.RevisionID()},
			})
			return
		}
		if err := checkQuery(r); err != nil {
			writeProblem(w, problem(http.StatusBadRequest, admin.CodeInvalid, err.Error()))
			return
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
			if err := h(w, r); err != nil {
				writeProblem(w, problemOf(err))
			}
		default:
			writeProblem(w, problem(http.StatusTooManyRequests, admin.CodeOverloaded, "too many admin calls at once"))
		}
	}
}

// parameters has those of each call that takes any.
var parameters = map[string][]string{"/v1/events": {"after", "limit"}, "/v1/events/operators": {"after", "limit"}, "/v1/traffic": {"after"}, "/v1/locate": {"id"}}

// checkQuery refuses what the call would ignore, such as ?dry_run=true.
func checkQuery(r *http.Request) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	for name, values := range query {
		if !slices.Contains(parameters[r.URL.Path], name) || len(values) > 1 {
			return fmt.Errorf("the parameter %.40q is unknown to this call, or given twice; a change is described in the body", name)
		}
	}
	return err
}

func (c *controller) getStatus(w http.ResponseWriter, r *http.Request) error {
	s, err := c.status(r.Context())
	if err == nil {
		writeJSON(w, s)
	}
	return err
}

// eventList is one of the state's lists of events.
type eventList func(s *failover.State, after uint64) []failover.Event

func (c *controller) getEvents(list eventList) handler {
	return func(w http.ResponseWriter, r *http.Request) error { return c.writeEvents(w, r, list) }
}

func (c *controller) writeEvents(w http.ResponseWriter, r *http.Request, list eventList) error {
	after, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 64)
	if err != nil {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the parameter after must be the seq of an event")
	}
	limit, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("limit"), "0"))
	if err != nil || limit < 0 {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the parameter limit must be a number of events, or 0 for all")
	}
	events, err := inLoop(r.Context(), c, func(time.Duration) []failover.Event { return list(c.member.State(), after) })
	if err != nil {
		return err
	}
	if limit > 0 {
		events = events[:min(limit, len(events))]
	}
	answer, t := admin.Events{Events: make([]admin.Event, len(events))}, names{c.node.Config().Topology()}
	for i, e := range events {
		answer.Events[i] = t.event(e)
	}
	writeJSON(w, answer)
	return nil
}

func (c *controller) getMembers(w http.ResponseWriter, _ *http.Request) error {
	path, err := filepath.Abs(c.node.ConfigPath())
	if err == nil {
		writeJSON(w, admin.MembersOf(c.node.Config(), path))
	}
	return err
}

// postCheckFolder reads from the disk all that this member's next start needs, and mends it.
func (c *controller) postCheckFolder(w http.ResponseWriter, _ *http.Request) error {
	var check admin.FolderCheck
	fault := errors.Join(c.node.MendFiles(), c.disk.mend())
	if fault != nil {
		check.Damage = fault.Error()
	}
	writeJSON(w, check)
	return nil
}

// table refuses on a member without a leader. One in a site that is cut off
// would go on steering traffic there.
func (c *controller) table(ctx context.Context) (admin.Table, error) {
	var table admin.Table
	s, err := c.status(ctx)
	if err != nil {
		return table, err
	}
	if s.Leader == "" || !s.HasRecords() {
		return table, problem(http.StatusServiceUnavailable, admin.CodeNotLeader, "this member has no current table; ask another")
	}
	for _, record := range s.Cells {
		table.Homes = append(table.Homes, record.Home)
	}
	return table, nil
}

func (c *controller) getTable(w http.ResponseWriter, r *http.Request) error {
	table, err := c.table(r.Context())
	if err == nil {
		writeJSON(w, table)
	}
	return err
}

// getTableMap writes the table as an HAProxy map: a cell and a site on each line, and then each region's cells.
func (c *controller) getTableMap(w http.ResponseWriter, r *http.Request) error {
	table, err := c.table(r.Context())
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	for id, site := range table.Homes {
		fmt.Fprintln(w, id, site)
	}
	for _, region := range c.node.Config().Topology().Regions {
		fmt.Fprintf(w, "%s:first %d\n%[1]s:cells %[3]d\n", region.Name, region.First, region.Cells)
	}
	return nil
}

func readChange(w http.ResponseWriter, r *http.Request, maxBytes int64, change any) error {
	body := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBytes))
	// A misspelt dry_run or if_epoch must not be taken for its absence.
	body.DisallowUnknownFields()
	if err := body.Decode(change); err != nil {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the body is not a change: "+err.Error())
	}
	if _, err := body.Token(); !errors.Is(err, io.EOF) {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the body goes on after the change")
	}
	return nil
}

func (c *controller) postChange(w http.ResponseWriter, r *http.Request) error {
	var change admin.Change
	if err := readChange(w, r, maxChangeBytes, &change); err != nil {
		return err
	}
	outcome, err := c.change(r.Context(), change)
	if !change.DryRun {
		c.node.Log.Info("an operator asked for a change", "op", change.Op, "by", change.By, "from", r.RemoteAddr, "summary", outcome.Summary, "error", err)
	}
	if err == nil {
		writeJSON(w, outcome)
	}
	return err
}

// checksByStatus has the checks that need the nodes' reports, which the member's core does not hear.
var checksByStatus = map[failover.Op]func(*admin.Status, failover.Request) error{
	failover.OpAdd:      (*admin.Status).CheckNewSite,
	failover.OpFound:    (*admin.Status).CheckFound,
	failover.OpFinalize: (*admin.Status).CheckFinalize,
}

func (c *controller) change(ctx context.Context, change admin.Change) (admin.Outcome, error) {
	type result struct {
		outcome admin.Outcome
		err     error
	}
	if change.Op == failover.OpForce && change.Keeps == "" && !change.DryRun {
		return admin.Outcome{}, problem(http.StatusBadRequest, admin.CodeInvalid, "a force needs the keeps of its dry run")
	}
	ctx, cancel := context.WithTimeout(ctx, admin.CommitTimeout)
	defer cancel()
	if check := checksByStatus[change.Op]; check != nil {
		status, err := c.status(ctx)
		if err == nil && !status.FromLeader() {
			err = member.ErrNotLeader
		} else if err == nil {
			err = check(status, change.Request)
		}
		if err != nil {
			return admin.Outcome{}, err
		}
	}
	results, err := inLoop(ctx, c, func(now time.Duration) chan result {
		results := make(chan result, 1)
		c.member.Change(now, change.Request, change.DryRun, func(made failover.Change, err error) {
			if err == nil {
				c.noteBackupStart(change)
			}
			made.Warnings = append([]string{}, made.Warnings...) // In JSON, a list and never null.
			results <- result{admin.Outcome{Change: made, DryRun: change.DryRun, Applied: c.member.Raft().Applied}, err}
		})
		return results
	})
	if err != nil {
		return admin.Outcome{}, err
	}
	select {
	case r := <-results:
		return r.outcome, r.err
	case <-ctx.Done():
		return admin.Outcome{}, member.ErrUnknown
	}
}

func problem(status int, code, detail string) *admin.Problem {
	return &admin.Problem{Status: status, Code: code, Detail: detail}
}

func problemOf(err error) *admin.Problem {
	if p, ok := errors.AsType[*admin.Problem](err); ok {
		return p
	}
	status, code := http.StatusServiceUnavailable, admin.CodeOverloaded
	switch refusal, refused := errors.AsType[*failover.Refusal](err); {
	case refused && refusal.Code == failover.CodeInvalid:
		return problem(http.StatusBadRequest, admin.CodeInvalid, refusal.Detail)
	case refused:
		return problem(http.StatusConflict, string(refusal.Code), refusal.Detail)
	case errors.Is(err, failover.ErrOvertaken):
		status, code = http.StatusConflict, admin.CodeOvertaken
	case errors.Is(err, member.ErrUnknown):
		status, code = http.StatusGatewayTimeout, admin.CodeUnknown
	case errors.Is(err, member.ErrNotLeader), errors.Is(err, errStopping):
		code = admin.CodeNotLeader
	}
	return problem(status, code, err.Error())
}

func writeProblem(w http.ResponseWriter, p *admin.Problem) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(p.Status)
	_ = json.NewEncoder(w).Encode(p) // The caller may have gone.
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // The caller may have gone.
}
