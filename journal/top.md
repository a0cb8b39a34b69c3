# Finding the busiest accounts

**Problem.** With 400 transfers a second to one payee, an operator could at best see a busy cell. Nothing named the account, or the token that sent the load.

**Where to count.** A store sees only bytes, so each application would need a hook, and a store that sheds load would miss what it sheds. A gateway has `Command.ID` and the token at hand, and already sends a report each second, which routers add up. So gateways count, and `Command.Payee` names the other side. Cells come from `status`, which has their work already.

**The sketch.** It must be small and must merge, since a member hears the sum of up to 2,000 gateways. Count-Min merges, but needs a list of names beside it and never reads too low, so under even load it would accuse someone. A Misra-Gries summary of 32 names merges with the same bound on its error (Agarwal et al., *Mergeable Summaries*, 2012), reads only too low, and is nearly empty under even load. Only that was built.

**Sampling.** A gateway draws every request at first, and halves the chance after each 1,024 samples; a sample counts for all that it stands for. A fixed share would miss a quiet cluster's accounts, and one set by the last second would let a sudden flood through a mutex.

**Cost.** `BenchmarkSampler`, at 100,000 requests a second for as many accounts and with the reports, takes 25 ns a request on one core. Below some 1,000 requests a second a gateway draws them all, at up to four small allocations each.
In four labs with it and four without, at 2,000 requests a second for each gateway, a request took 50.4 µs of gateways' processor time (49.5 to 51.0) against 49.6 (49.0 to 50.6). If that difference is real it is 0.2% of a core, and does not grow with the load. `BenchmarkRequest` mostly waits, and could not tell.

**On a lab,** beside 4,000 requests a second of the reference workload: a payee sent 200 transfers a second showed 198, and an account read 40 times a second showed 28.

**Regions.** The first version sent every id to all five members, which would have taken a confined region's ids out of its sites. Gateways now drop those, so `top` shows only such a region's cells.

## Details

- Refused requests count once their token has been accepted. The admin token's do not.
- Ids are quoted, escaped and cut at 256 bytes. Those of a region with `sites` are never listed, since members would hold them. An application's accounts are its `Command.ID`, and its payees `Command.Payee`.
