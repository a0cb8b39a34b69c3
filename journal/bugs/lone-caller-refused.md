# A gateway that was kept waiting refused its only caller

On a machine with a load average of 200, a test that sends one request at a time over HTTP/2 got 429.

A loop counts as behind once its turns have been late for 200 ms, whatever made them so. It then refused any input that had lain for 250 ms, and over HTTP/1.1 for 500.
But a refusal only helps the requests behind it, and here there were none. Both rules now also need more than four requests in the loop's present and last turns, or over HTTP/2 a read of 4 KiB.

`TestAGatewayThatIsBehindRefusesNoLoneCaller` holds the loop for 0.3 s in each request, and got the same 429 before the change. The first failure left no trace of which rule had refused, so that it was this one is an inference.
A write whose ping does not come back within a second is [still refused](../http2.md#a-reset-that-comes-late), since its caller may have gone.
