# The tests on two cores

## The problem

`go test ./...` had only been run on 32 cores. On two it took 32 minutes, and four packages failed. Builds ran beside it for much of that time.

| Test | Failure |
|---|---|
| `TestChecksFailWhileCallersAreNotServed` | A change was not seen to commit |
| `TestCommands` | No member was a settled leader for ten tries |
| Two tests of the page | A click had no effect, and no member answered the browser within 1.5 s. The page showed a sound store taken for dead |
| Two quick drills | Their first calls took over 10 s. The package then passed Go's limit of ten minutes |

## The cause

`go test` runs as many packages as there are cores, and as many tests again in each. So two cores had up to four labs, and an idle lab takes about one core: 8% for each
store and 5% for each member. Linux also shares the processor among sessions first, and each of a lab's nodes has its own. The tests, the compiler and the browser then had one share
among dozens. No failure was a wrong answer. The labs' logs were not kept, so the cause is inferred from the load and from the cure.

## Options

| Option | |
|---|---|
| Longer timeouts in the nodes or the tests | Not tried: the tests would check another product |
| `go test -p 1 -parallel 1` in the README | Not tried: people type the plain command |
| Nodes in the test's own session | Not tried: the simulator's tests would then starve the nodes |
| **One lab for each two cores, across packages (kept)** | `labtest.Reserve`, a file lock. No test's limits changed |

With that everything passed, in 21 minutes. The page's package fell from 380 s to 103, though its tests now run one after another.

A test's wait for a lab counts against its package's ten minutes. The nearest is `internal/tools/drill`, at 426 s.

## Packages that only compute

On 516a679 the run took 50 minutes on two cores of a busy machine, and four tests failed: `TestDisasters`, `TestOperatorsMistakes`, `TestContract` and `TestALoadedClusterIsUpgradedNodeByNode`. Each ran out of time or was refused as overloaded, and none had a wrong answer.
The tests of admission now run every shape, and took 21 minutes, those of the simulator 10 and of failover 8. A lab beside one of them has less than the two cores that it needs.

Those packages now take a lab's share while they run (`cores.Main`). Lowering their priority would do nothing where Linux weighs sessions. No test's limits changed.
