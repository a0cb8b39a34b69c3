# OTEL_PROPAGATORS is ignored in silence

**Found by** an independent tester, a model.

**How it showed.** With `b3`, a gateway did not join a trace from a `b3` header. With `none`, it still joined one from `traceparent`. It logged neither.

**Cause.** Go's SDK leaves this variable to its user, and the gateway always uses `propagation.TraceContext`.

## Still open

The gateway should honour the variable, or log that it does not.

`TestTheChoiceOfPropagatorsIsHonouredOrRefused` is expected to fail.
