# A test took a starved browser for an unsteady page

**Found by** the full suite, twice, on a machine that other work shared.

**How it showed.** `TestTheViewIsSteadyAndHonestWhileCellsCannotFailOver` saw the page turn to "Not live".

**Cause.** Probably the browser had no CPU. It shared one scheduling group with all of `go test`, while each node has its own. With 70 busy loops in that group on two cores, the same failure came at once, and calls took up to 1.7 s. With the package alone on two cores, none took 0.7 s.

**Options.** A longer limit than the page's 4 s would make the page less honest.

**Fix.** The browser has a group of its own. The test also watches for stalls of the browser and of its calls, and fails on any "Not live" that follows none.

**Cost.** None to the product.

**Tests.** That test.

**Second reader.** It is as strict about the view and the count, which must still equal the first ones after any stall. It is looser in one way: an answer that takes over 0.5 s excuses "Not live", and a member could be that slow by its own fault while sites are lost. Excusing only the browser's own stalls would close that.

Two readers found that a member's own slow answer was excused too. Stalls are now measured by calls to an idle server of the test's.
