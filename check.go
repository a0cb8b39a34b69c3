package cellgate

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ferrowise/cellgate/kv"
)

var (
	nameSyntax   = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)
	pathSyntax   = regexp.MustCompile(`^(/([A-Za-z0-9._~-]+|\{\w+\}))+$`)
	headerSyntax = regexp.MustCompile(`^[A-Z][a-z0-9]*(-[A-Z0-9][a-z0-9]*)*$`)
	ownPaths     = []string{"/v1/cells", "/healthz", "/readyz"}
)

// Check says what is wrong with an App. A program does nothing until it passes.
func (a App) Check() error {
	var errs []error
	require := func(ok bool, format string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	require(nameSyntax.MatchString(a.Name), "the application's name, %q, must be up to 32 lower-case letters, digits and dashes", a.Name)
	require(a.Open != nil && a.Final != nil && a.Inquiry != nil && len(a.Endpoints) > 0, "an application needs Open, Endpoints, Final and Inquiry")
	require(a.Audit == nil || a.Audit.Summarize != nil && a.Audit.Reconcile != nil, "an Audit needs Summarize and Reconcile")
	require(len(a.Headers) <= MaxHeaders, "an application has at most %d headers", MaxHeaders)
	for _, h := range a.Headers {
		require(headerSyntax.MatchString(h), "header %q must be in canonical form, like If-Match", h)
	}
	for _, scope := range a.Scopes() {
		require(nameSyntax.MatchString(scope), "the scope %q must be up to 32 lower-case letters, digits and dashes", scope)
	}
	for i, e := range a.Endpoints {
		twin := func(o Endpoint) bool { return o.Name == e.Name || o.Method == e.Method && o.Path == e.Path }
		require(!slices.ContainsFunc(a.Endpoints[:i], twin), "endpoint %q has the name, or the method and path, of another", e.Name)
		require(e.Name != "" && e.Method != "" && e.Kind >= Read && e.Kind <= KeyedWrite && e.Parse != nil && e.Render != nil,
			"endpoint %q needs a Name, a Method, a Kind, Parse and Render", e.Name)
		require(utf8.ValidString(e.Name), "the name of endpoint %q must be UTF-8", e.Name)
		require(pathSyntax.MatchString(e.Path) && strings.Count(e.Path, "/") <= MaxPathSegments,
			"the path %q must be like /v1/things/{id}, with at most %d slashes", e.Path, MaxPathSegments)
		require(!e.Admin || e.Scopes == nil, "endpoint %q takes only the admin token, so it can have no Scopes", e.Name)
		require(!slices.ContainsFunc(ownPaths, e.covers), "the path %q would hide one of the gateway's own", e.Path)
	}
	for _, t := range a.Tables {
		require(t.Name != "" && len(t.Columns) > 0 && t.Row != nil, "table %q needs a Name, Columns and Row", t.Name)
		require(!t.InFlight || t.Prefix != "", "table %q is InFlight, and so needs a Prefix", t.Name)
	}
	for _, r := range a.Reports {
		require(r.Name != "" && len(r.Columns) > 0 && r.Tables != "" && r.New != nil, "report %q needs a Name, Columns, Tables and New", r.Name)
	}
	if e := a.Schema.Events; e != nil {
		used := e.Tables + a.Schema.AppendOnly + a.Schema.Numbered
		require(len(a.Tables) > 0 && e.Tables != "" && a.Tables[0].NewestFirst == e.NewestFirst, "Events needs Tables, and the NewestFirst of the application's first table")
		require(e.Index != e.Progress && min(e.Index, e.Progress) >= kv.FirstKeyByte && strings.IndexByte(used, e.Index) < 0 && strings.IndexByte(used, e.Progress) < 0,
			"the Index and Progress of Events must be two tables that nothing else uses")
	}
	return errors.Join(errs...)
}

// covers reports whether a request for path would fit the endpoint.
func (e Endpoint) covers(path string) bool {
	return slices.EqualFunc(strings.Split(e.Path, "/"), strings.Split(path, "/"), func(want, got string) bool {
		return want == got || strings.HasPrefix(want, "{")
	})
}
