# A call that runs away stays in its cell

## The problem

A panic was contained, but Go can stop neither a loop nor a stack overflow, and gateways resend to each new home. `internal/tools/runaway` is an application with such bugs. On 51de8791, in a lab of five stores:

| Bug | Sent | 51de8791 | Now | Other cells' longest write |
|---|---|---|---|---|
| A write loops | three times, one key | 256 cells closed | one store restarts | 1.7 to 2.5 s |
| A write recurses | once | three stores crashed, 25 cells closed | one | not measured |
| A receiver recurses | once, answered 200 | three crashed, 26 cells closed | one | 1.1 to 1.5 s |
| A write allocates without end | until answered | not run | one | 0.6 to 0.8 s |
| A write asks for 64 TiB | until answered | not run | one crashes | 0.8 to 0.9 s |
| A read loops at the standby | until answered | not run | one | 1.6 to 1.7 s |
| A timer loops; `Open` loops | once | not run | one each | 1.9 to 2.5 s |

The last column is from `TestARunawayCallStaysInItsCell`: 100 writes a second to other cells, retries included, on four shared cores, over five runs or more (`Open`: fewer).

## The design

Three things have three speeds, and so are kept apart.

1. **A suspect** is a call that two looks, 10 ms apart, have both seen. Its store tells the cell's other stores, which put it off. This needs no proof, since a wrong suspicion costs one call at most 2 s.
   It is what beats the failover, and a gateway that gives up on a standby after 200 ms.
2. **A verdict** needs proof, and may take any time. Stores hold it, and repeat it, until the controller has it, so no quorum is needed to contain a call.
3. **The list** is in Raft, and is the only thing that an operator changes.

After a verdict the store calls `exec` on itself. That ends the loop and frees the memory with no supervisor, and to everyone else it is a crash, which was already safe. The verdict goes along in the environment.

A barred keyed write runs as its inquiry, through the log. So its stored result comes first, and the refusal settles the attempt that died with the old home: the first caller gets 500, and not 504.

## What counts as proof

Only the last was built.

| Evidence | Why not, or why |
|---|---|
| Time on a clock | A pause or a starved machine convicts whatever was running. |
| A note that is found after a restart | A kill or a power cut leaves the same note. It also comes after the failover, or never. |
| The thread's processor time | A loop that sleeps uses none, and goroutines change threads. |
| Ticks of the watchdog that came on time | The kernel favours a thread that sleeps over one that computes. |
| **A race** | The watchdog computes in laps of 20 ms of its own thread's time, and stops the world after each. Whatever starves the call starves the lap, and a thread that is held up holds up the stop. It costs a core, but only while a call is over 100 ms late. |

A lap does not count while the call waits for a disk, or for a lock that another overdue call may hold. appkit has such a lock in `Parse`, so without that rule a second request would have been convicted too.

`TestNoFaultGetsASoundCallQuarantined` stops, pauses and kills stores whose calls each take 20 ms. In a trial by hand, two stores at nice 19 and 12 shared one core with six busy loops for 30 s, with failover held.
Each write counted to 150 million, and 32 of 58 timed out after 3 s. None was quarantined.

Injecting a panic into the looping thread by a forged signal would save the restart. It was not tried: in the runtime's own code it is fatal, and in the store's it leaves locks held. Running the application in a process of its own would make each `Get` a round trip.

## Death at once

An allocation that the kernel refuses ends the process before any look. So the notes are in shared memory, and a child process waits on Go's crash output. It blames a call only for a stack overflow, or for asking for a gigabyte or more.
At first it then took the store's folder and dialled every node, which [lost a race with the failover](bugs/instant-crash-hits-two-stores.md). It now keeps its connections open.

The notes are in no file. A page that is written back can block its next write while the disk stalls.

## A call that exits

`os.Exit` and `log.Fatal` leave no crash report, so such a call passes for a kill, and ends each next home.

| Evidence | Verdict |
|---|---|
| The same call was noted at two deaths | Two kills convict a slow, sound call, and it costs a second store. |
| The exit status, which tells an exit from a kill | It names no goroutine. An application's handler of SIGTERM that exits would convict whichever call was under way. |
| Go's own exit hooks | They are internal to the runtime. |
| A seccomp filter that answers the exit with SIGSYS, so that Go's crash report names the goroutine | Built in c8b4ee51, and **taken back.** |

The filter worked: one store ended, the caller got 500, and other cells paused for 0.8 to 0.9 s in ten runs. But every store paid for it, the wallet's too, which never exits in a call:

- The cheapest system call took 263 to 288 ns, against 221 to 233.
- It found Go's `runtime.exit` by searching the program's code, which depends on the linker's layout.
- Every crash then ended by SIGABRT, and a filter can never be removed. A container or unit that forbids `seccomp` may kill the store as it starts. None of those, nor arm64, had been tried.

Unlike a loop or a recursion, a call of `os.Exit` can be found by searching an application's source. So the bug stays open.

## A bug that many requests meet

Each new request would cost a restart. So three barred calls of an operation close it in their cell, and 16 in all. That refuses sound requests, on purpose: the other choice is a store down every two seconds for as long as the callers go on.
It also means that whoever can find such an input can close that endpoint. Requests of an application that names no operations close nothing, since lookups and cancels would go with them.

A gateway's verdict stays with that gateway, because one that spread would let a stolen gateway key close any endpoint everywhere.

## Cost

A call copies its body to its note, and counts each step into the store and back. With 100 bytes and ten reads or writes that is 30 to 34 ns (`BenchmarkNote`, three runs), against over 100 µs for a transfer. Nothing is hashed unless its cell has a bar of its kind. The monitor has 3.4 MB of memory of its own.

## What went wrong

- **The monitor lost its race, and all five stores died.** Go spent 1.2 s and more on the books of a 64 TiB allocation, with every goroutine stopped, before the kernel refused it. A limit on the address space, of a terabyte and four times the memory, makes that fail in milliseconds.
- **Logging the stack took longer than all the rest.** `runtime.Stack` walks every frame with the world stopped, and the pause was 2.4 s. A recursion is now logged from the goroutine profile, which reads only the top.
- **Five laps were too many for a recursion.** Each lets the stack double, and a collection that scans 512 MiB of stack held a gateway's only thread for seconds. One lap now does if no other call is overdue.
- **A gateway that had just started parsed each write twice,** and only the second was screened. So the retry that came first after the restart hit it again.

## The simulator

`TestRunaways` takes the proof as given, after 0.2 to 6 s, and runs the real warden, screen and list. It pauses the leader or a quorum, leaves the store down, restarts the others, and kills a home that has a sound suspect. 200 seeds passed. It catches each of the eight mutants.

## One message at a time

A batch's bytes change with each resend, so at first it was known only by its two cells. Now the outbox notes each message by its id, through `kv.Screened`, and leaves a barred one for later. Those ahead of it go on. Those behind it in its lane wait, since order is promised.

The wallet notes a first credit once more, just before it touches the payee. Only a call that runs away from there on may be dropped, since a refusal has to run all that comes before. The refusal is an ordinary rejection, with the reason `quarantined`, so forces, restores and audits need no new rule. An appeal is not refusable: its ruling may already be stored.

## A second reading

Each of these convicted a sound call, in the tests of `innocent_test.go`. None was seen on a running cluster.

| The rule | What it forgot | Now |
|---|---|---|
| The heap grew by a quarter of the memory, in a call of 100 ms | Garbage, other goroutines, and the watchdog's own 8 MiB for each reading of the stacks | The heap must also have passed Go's limit, which garbage does not |
| Stacks grew by 64 MiB, in a call of 20 ms | Many goroutines do that too | One stack must be 120 frames deep, and later [the call's own](bugs/sound-call-quarantined.md) |
| 200 steps into the store in a lap are no wait for a disk | A scan visits that many rows for a few blocks. A wallet's `Open` may scan 12 MiB of messages, and a verdict on it closes the cell | The goroutine must be running |
| A lock's waiter is excused while another call is overdue | The holder may wait for a disk, and so not be overdue | That excuses it too |

**The collector** makes a goroutine that allocates do its marking. With 4 GB of pointers and 500 MB to spare, one allocation of 7 MiB lost 760 ms of the race. It loses 100 ms now that such laps are excused (one run of 20 s each).

The other way round, a loop of few, slow steps into the store was never convicted, and `Render` was not watched. A monitor that was killed was not replaced.

These held:

- Writes of 500 ms of processor time, or 400 MiB of garbage, three at once, with and without twelve busy loops on the lab's four cores.
- Three instant crashes, a loop and a recursion with the round trips tripled: one store each, and pauses of 1.3 to 2.8 s.
- Killing and starting every node while a timer was barred, also with the stores started first.
- Four new stores among nodes of b12e7723. A bad write hit three of them once each, its caller got 504, and lookup and cancel worked.

A gateway's bar is still lifted only by its restart. Deploying the mended program does that.

## Still open

- A call that ends its process with no crash report cannot be told from a kill: `os.Exit`, or the kernel's killer if memory runs out before the verdict. Each next home runs it. A `Parse` or `Render` that exits ends each gateway that its caller tries.
- A loop that spends nearly all its time in slow steps of the store's is no suspect for its first 10,000 steps, so its cell may fail over first. Racing every call that reads a slow disk would cost a sound store more.
- A bad read that two callers send at the same moment, one to the home and one to the standby, hits both. Other cells then paused for 3.2 s, in one trial.

## Details

- A quarantined acknowledgement stops all between its two cells, and a quarantined `Open` keeps its cell closed. A request whose key has a result is still answered, and lookup and cancel work. A gateway that `Parse` or `Render` has hit restarts, and fails that request until it is restarted again. After `Render` a write gets 504, since it was applied.
- Without appkit, set `App.Describe` to name the endpoints.
- Key guessers are not watched.
- A store that suspects a call of running away tells the cell's other stores within 60 ms, and they put that call off. If it dies without a verdict, they run it 2 s later.
