package cellgate

import "slices"

// Kind says how an endpoint's commands are run.
type Kind uint8

const (
	// Read goes to Machine.Query.
	Read Kind = iota + 1
	// Write goes to Machine.Execute, and is by its nature safe to repeat.
	Write
	// KeyedWrite goes to Machine.Execute, and is safe to repeat because the machine
	// records its result under an idempotency key. Callers with equal bodies may share a result.
	KeyedWrite
)

// MaxPathSegments bounds the slashes in an Endpoint.Path, and MaxHeaders the length of App.Headers.
const MaxPathSegments, MaxHeaders = 8, 5

// MaxCommandBytes bounds a Command's Body. Past it, the request gets 413.
const MaxCommandBytes = 1536 << 10

// Endpoint is one method on one path. A request passes through Parse, one cell, and
// Render. The gateway does the rest: tokens, limits, timeouts, retries and overload.
//
// Parse and Render run on the gateway's event loop, with no goroutine of their own, so
// they must not wait. They may be called concurrently. A panic fails only that request.
type Endpoint struct {
	// Name labels it in metrics.
	Name   string
	Method string
	// Path begins with a slash. A segment such as {id} stands for any text.
	Path string
	Kind Kind
	// Admin says that it takes the admin token, and not the callers'.
	Admin bool
	// Scopes lists those of which a named token needs one, such as "read". With none, only the
	// callers' main token will do, which has every scope. A scope is named like an App.
	Scopes []string
	// Parse makes the command, which is dropped if the request has failed.
	Parse func(r Request) Command
	// Render makes the answer, whose Body is buf with JSON appended. An error is
	// logged, and the caller told that the outcome is unknown.
	Render func(buf []byte, r Reply) (Response, error)
}

// Scopes lists, in order, the scopes that the application's endpoints name, its FurtherScopes, and ScopeEvents if it has events.
func (a App) Scopes() []string {
	scopes := slices.Concat(a.scopesFrom(Read), a.FurtherScopes)
	slices.Sort(scopes)
	if at, listed := slices.BinarySearch(scopes, ScopeEvents); !listed && a.Schema.Events != nil {
		return slices.Insert(scopes, at, ScopeEvents)
	}
	return scopes
}

// ScopeEvents lets a named token read GET /v1/events.
const ScopeEvents = "events"

// WritingScopes lists those of them that allow any write.
func (a App) WritingScopes() []string { return a.scopesFrom(Write) }

func (a App) scopesFrom(least Kind) []string {
	var scopes []string
	for _, e := range a.Endpoints {
		if e.Kind >= least {
			scopes = append(scopes, e.Scopes...)
		}
	}
	slices.Sort(scopes)
	return slices.Compact(scopes)
}

// Request is an HTTP request that has been read whole. It, and the bytes that it
// returns, are valid only during Parse.
//
// Parse takes each part that it honours. A parameter, a body or one of App.Headers
// that is left over fails the request, since its sender expects it to have an effect.
type Request interface {
	// Path returns the decoded segment that stands where Endpoint.Path has {name}.
	// For {id} and {key} it fails the request if Cellgate-Account or Cellgate-Key differs.
	Path(name string) string
	// Query takes a parameter.
	Query(name string) (value []byte, present bool)
	// QueryNumber takes a parameter that must be an integer, and not negative.
	QueryNumber(name string) (value uint64, present bool)
	// Header takes Idempotency-Key, or one of App.Headers. HTTP drops spaces and tabs from the ends
	// of a value, so drop them too from a name that can also come in a path or a body.
	Header(name string) (value []byte, present bool)
	// JSON takes the body, one JSON object, into the struct that v points to. Unknown or
	// repeated fields and wrong types fail the request, with a message that names them.
	JSON(v any)
	// HasBody reports whether there is a body for JSON to take.
	HasBody() bool
	// Caller takes the caller's tenant, by which the endpoint must keep idempotency keys apart: see StoredKey.
	// A KeyedWrite that does not take it is refused to every tenant but the main one.
	Caller() Caller
	// Fail has the request answered with 400. The first reason is the one given.
	Fail(format string, args ...any)
}

// Command is what a request asks of a cell.
type Command struct {
	Cell Cell
	// ID, if set, is the id of which Cell is the CellOf. In a cluster with regions, App.In replaces Cell by theirs for that id.
	// A token that is limited to some accounts gets 403 unless this is one of them.
	ID string
	// Payee, if set, is the id that ID pays. `cellgate top` counts requests by both.
	Payee string
	// Amount, if set, is what a write to an Admin endpoint brings in. `cellgate events --operators` adds these up.
	Amount uint64
	// Check, if set, is a rule that depends on the cluster's regions, with which the gateway calls it. Its error fails the request.
	Check func(Regions) error
	// Body is for the cell's Machine. Equal requests should have equal bodies.
	Body []byte
	// Cost is about how much of a store's time it may take, in reads of one record.
	Cost uint32
	// Items is the most that the result may list. Gateways ask for few long lists at once.
	Items int
	// AtStandby lets a read go to the cell's standby, if that is nearer. The Machine should be a StandbyReader.
	AtStandby bool
	// Urgent keeps gateways from shedding it in an overload, though a full queue still refuses it.
	// It is for rare commands that end a doubt, such as a cancel.
	Urgent bool
	// Scope, if set, is one that a named token needs as well as one of the endpoint's, or it gets 403. It may be
	// several, with spaces between, and all are then needed. A token can be given only one of App.Scopes.
	Scope string
	// Feature, if set, names what the request needs of V2. Before that it gets NotFinalized.
	Feature string
	// Await, if set, is a query whose result a Provisional response waits for. The Machine gives it
	// an empty result for as long as the caller should wait. The home runs it again whenever a key
	// changes that it read with Get, and a new home takes it over.
	Await []byte
}

// Reply is a cell's result for a command.
type Reply struct {
	// Command is Command.Body, and Result what the Machine returned for it.
	Command, Result []byte
	// Shared says that an earlier caller is given the same result, so to this one it is a replay.
	Shared bool
	// Await is Command.Await. Awaited is its result, if that has been waited for and has come.
	Await, Awaited []byte
	// Asked says that a Response's Ask has been put. Told is its result, if that has come.
	Asked bool
	Told  []byte
}

// Response is the answer to a request.
type Response struct {
	// Status is from 200 to 599, or zero for 200, and Body is JSON. Neither is used with a Problem.
	Status  int
	Body    []byte
	Problem *Problem
	// Result, if set, is JSON that is sent with a Problem, as its member "result".
	Result []byte
	// Replayed sets the header Idempotent-Replayed.
	Replayed bool
	// Headers are sent too, even with a Problem.
	Headers []Header
	// Provisional has the gateway wait for the result of Command.Await, if there is one, and then call
	// Render a last time. The wait ends without a result when a tenth of the request's time
	// is left, or 250 ms if that is less. It ends sooner if the cell is stuck, cut off or overloaded.
	Provisional bool
	// Ask, if set, has the gateway put a question, and then call Render again. It ends as a wait does. It counts only
	// in a request's first Response, and the next may still be Provisional.
	Ask *Question
}

// Question is a query for the cell of an id. Like a Command.Await, it is kept for as long as its result is empty.
type Question struct {
	ID   string
	Body []byte
}

// Header is a header of an answer. It must be valid in HTTP, and not one that the gateway sets.
type Header struct{ Name, Value string }

// Problem is an error answer, which is sent as RFC 9457 lays out.
type Problem struct {
	// Status is from 400 to 599.
	Status int
	// Code is for programs, and labels metrics, so there should be few. Detail is for people.
	Code, Detail string
}

// Error returns the code and the detail.
func (p *Problem) Error() string { return p.Code + ": " + p.Detail }

// Invalid is the answer to a request that breaks a rule of the API.
func Invalid(detail string) *Problem { return &Problem{400, "invalid_request", detail} }

// NotFinalized is the answer to a request for a feature that needs a later Version than the cluster has.
func NotFinalized(feature string) *Problem {
	return &Problem{409, "not_finalized", feature + " needs the cluster's next version, and the request was not applied; an operator must run `cellgate upgrade finalize`"}
}

// Overloaded is the answer to a request for which there was no room.
var Overloaded = &Problem{429, "overloaded", "the request was not applied; send it again later"}
