# An application's error code killed a gateway

An independent tester of the clients saw it once on ee73f9b. A `Problem.Code` that was not UTF-8 became a metric's label, on which the library panics, outside the guard around a request.

Widening the guard would have lost that answer, and kept a slower death: a code made from callers' text adds a series for each request. So labels are repaired, cut to 64 bytes and limited to 256. The answer keeps its code.

The rest of what an application returns was then gone through:

| Returned | Was | Is |
|---|---|---|
| A status such as 0, 100 or 20000, or a `Problem` of 200 | sent as it was | logged, and a failure |
| A body with 204 or 304 | taken by the client for the next answer | left out |
| A command over the wire's limit | dropped, and sent again until 504 | 413 |
| A vast `Items` | overflowed the window of pages | bounded |
| A panic in `Final` | failed every request that the gateway held | that result is not final |
| An endpoint's name that is not UTF-8 | the same panic | refused by `Check` |

A panic in `Inquiry` still restarts the routing, and the requests that it held get 500 or 504. Each problem costs a shared lock. Test: `TestNothingThatAnApplicationReturnsStopsTheGateway`.
