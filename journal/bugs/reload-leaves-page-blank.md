# A reload left the page blank

**Found by** CI, where `TestAnOutageIsCountedForLongerThanMembersKeepSamples` failed once after its reload. The page held only its heading, "Cellgate", so no script had run.
An operator would see the same on a slow link or a busy laptop, and when the serving member dies half way through a file. That is when the page is wanted most.

**Cause.** The service worker gives each file 1.5 s, and then uses its copy. It handed the response on as soon as the headers came, but the time limit of a `fetch` also ends the body.
A file whose headers came in time and whose body did not was cut off, when it was too late for the copy. One module that is cut off keeps all the others from running.

The first guess was a race between the events and the samples, since the test is about counting. The empty page ruled that out.
Three browsers then reloaded the page for 100 s on two cores, beside busy loops. The browser's own timings showed files with status 200 and a body of 0 bytes, each after over 1.5 s.

| Busy loops | Blank, before | Blank, after |
|---|---|---|
| 4 | 0 of 137 | not run |
| 12 | 12 of 46 | 0 of 71 |
| 30 | 3 of 40 | 0 of 48 |

| Option | Verdict |
|---|---|
| A longer limit | Not tried: it only moves the window, and delays a reload whose server is gone |
| Lift the limit once the headers have come | Not tried: a server that stops half way would hang the page, though a copy is at hand |
| **Read the whole file within the limit, and only then hand it on (kept)** | The copy takes the place of any file that is late |

**Cost.** None that can be seen: the largest file has under 10 kB.

**Elsewhere.** The page's other time limits are in `Source.ask` and the worker's `keep`. Both read the whole body before they use it.

**Test.** `TestAReloadOutlastsAFileThatStopsHalfWay` stalls a script, and then the page itself, after ten bytes. Without the fix it fails with the same words as in CI. The test that first showed it is unchanged.
