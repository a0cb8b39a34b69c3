package dial

import (
	"net/http/httptrace"
	"testing"
)

func TestOnConnKeepsEveryEarlierHook(t *testing.T) {
	var called string
	hook := func(name string) func(httptrace.GotConnInfo) { return func(httptrace.GotConnInfo) { called += name } }
	callers := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(name string) { called += name }})
	trace := httptrace.ContextClientTrace(OnConn(OnConn(callers, hook("b")), hook("a")))
	trace.GotConn(httptrace.GotConnInfo{})
	trace.GetConn("c")
	if called != "abc" || httptrace.ContextClientTrace(callers).GotConn != nil {
		t.Errorf("called %q, or changed the caller's trace", called)
	}
}
