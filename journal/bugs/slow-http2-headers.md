# HTTP/2's headers had no time limit

**Found by** an independent tester of the edge.

**How it showed.** A deposit whose headers took 15 s was made, and so was a cancel that took 124 s. Over HTTP/1.1 both get 408.

**Cause.** A request's clock began with its stream, and a stream exists only once its headers are whole.

**Fix.** The session dates the frame or the headers that a read leaves unfinished. The request's time to arrive counts from then, and a connection that stays in mid-frame is ended, since no reset could come through it either.

**Cost.** A time stamp for each read that ends in mid-frame.

**Tests.** `TestHeadersCountInARequestsTimeToArrive`.
