package dial

import (
	"context"
	"net/http/httptrace"
)

// OnConn returns a context whose HTTP request calls f, and then any earlier hook, whenever it gets a connection.
// httptrace would join the hooks by reflection, which took a sixth of the client's CPU.
func OnConn(ctx context.Context, f func(httptrace.GotConnInfo)) context.Context {
	trace := httptrace.ClientTrace{GotConn: f}
	if earlier := httptrace.ContextClientTrace(ctx); earlier != nil {
		trace, ctx = *earlier, untraced{ctx}
		trace.GotConn = func(got httptrace.GotConnInfo) {
			f(got)
			if earlier.GotConn != nil {
				earlier.GotConn(got)
			}
		}
	}
	return httptrace.WithClientTrace(ctx, &trace)
}

// untraced hides a context's trace.
type untraced struct {
	context.Context //nolint:containedctx // It is one.
}

func (u untraced) Value(key any) any {
	value := u.Context.Value(key)
	if _, isTrace := value.(*httptrace.ClientTrace); isTrace {
		return nil
	}
	return value
}
