# The Go client sent a malformed key over HTTP/2

**Found by** an independent tester of the public interfaces.

**How it showed.** A deposit whose key ended in spaces was refused for having no key, behind a proxy that drops such a header.

**Cause.** HTTP/2 forbids blanks at the ends of a value. The client left them to `net/http`, which trims only in HTTP/1.1.

**Fix.** The client trims the values of its headers. Gateways do so too, so it is the same key.

**Cost.** None.

**Tests.** `TestAKeyIsSentWithoutTheBlanksAtItsEnds`.
