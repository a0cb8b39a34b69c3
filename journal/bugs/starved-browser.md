# A test took a starved browser for an unsteady page

**Found by** the full suite, twice, on a machine that other work shared.

**How it showed.** `TestTheViewIsSteadyAndHonestWhileCellsCannotFailOver` saw the page turn to "Not live".

**Cause.** Probably the browser had no CPU. It shared one scheduling group with all of `go test`, while each node has its own. With 70 busy loops in that group on two cores, the same failure came at once, and calls took up to 1.7 s. With the package alone on two cores, none took 0.7 s.

**Options.** A longer limit than the page's 4 s would make the page less honest.

**Fix.** The browser has a group of its own. The test also watches for stalls of the browser and of its calls, and fails on any "Not live" that follows none.

**Cost.** None to the product.

**Tests.** That test.
