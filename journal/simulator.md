# The simulator, the model and the mutants

## The problem

The model checks the protocol, and the traces check cases that someone thought of. Neither runs the real controller against the
real copies, and the model leaves out time, gateways, transfers, `force` and `recover`. The five bugs below
were in code whose own tests passed.

## Choices

**A few cells.** The controller made records for all 256 cells, and would have failed over for ever the ones that no store drove.
`Topology.Idle` tells it and the liaison how many to leave alone. It is the only thing in the product that exists for the
simulator. Running all 256 was ruled out by reasoning, not measured.

**Check causes, not only symptoms.** A write that is acknowledged from one disk is lost only if that disk then fails, which takes
luck. So the checkers keep each cell's entries as a tree, with who has synced each, and object at the first early apply. For
leases, a read goes to the old home at the instant of each promotion.

**A subset of faults for each seed, and some aimed ones.** With random faults alone, removing the wait for a lease passed 1,000
seeds: the old home nearly always hears of its replacement first. A fault that hides a home while it keeps its lease catches it
by seed 88.

**A fault that stays.** At first every fault but a clean site cut was healed before cells had to reopen, and 20,000 seeds found
nothing without `force`. Keeping one fault of any kind in force, often from the middle of a move, found bugs 3 to 5.

**Messages are passed as values.** Encoding has its own tests and fuzzers. A seed's CPU goes about half to the members, and about 5% to the
checkers, in a profile of 2,000 seeds.

## Bugs found

Each is fixed at its root and kept as a test. Only the second did harm to data, and only after `force`.

| | what happened | seen in | fix | test |
|---|---|---|---|---|
| 1 | After a force, a next standby refused every snapshot older than the force. If the next home had trimmed past the base it had no other, and the cell stayed `catching_up` for ever. | 4 of 20,000 seeds | A copy whose log cannot meet the sender's takes it. | `replica/testdata/forced-trimmed` |
| 2 | A force onto a former home revived transfers that had never committed. Their ids were beneath the recipient's cursor, so they were debited, confirmed and never paid. | 3 of 20,000 | A forced copy that lacks the pair's marker keeps only what it knows to be committed. | `replica/testdata/forced-old-tail` |
| 3 | A home went deaf just before an active record reached it. It kept beating but never reported in that epoch, so nothing found the pair dead, and the cell took no writes while the cut lasted. | 1 of 3,000 | A missing report counts as silence of the pair. | `failover/testdata/traces/deaf_home` |
| 4 | A home that heard no member never learned that another cell had moved, and its transfers to that cell stopped. | seed 6,003 | After 3 s without a receipt it asks its standby. | `replica/mail_test.go` |
| 5 | A home that reached no other store was tried with each of them in turn, 5 s at a time. With ten stores that passed 30 s. | 3 of 100,000 | A store that fails with two others is blamed alone. An unsound plan waits up to 1 s for a witness with only a tail to report. | `failover/testdata/traces/lone_store` covers the first half |

No seed showed a hazard like the second, which was found by reasoning: [a second force](wallet-transfers.md#a-second-force).

Three early failures were the simulator's own: it held a read against positions that a force had undone, cut a site before
`recover` had run, and let a crash fuse burn on after the faults had ended.

## 100,000 seeds

Seeds 1 to 100,000 ran once on 03451ee, which has the first four fixes, as ten processes of 10,000.

| | |
|---|---|
| failed | 3: seeds 72497, 73065 and 73864, all `stuck`, all bug 5. No seed lost a write or gave a wrong answer |
| simulated | 295 hours, 1,230,030 faults, 982,196 promotions, 52,482,207 answers, 18,300 forces, 12,360 recoveries |
| time to reopen | median 0.8 s; p99 5.75 to 7.4 s by process; the worst that passed, 23.1 s |
| cost | 162 CPU minutes, 16 minutes on a shared and busy 32-core AMD EPYC |

With the fifth fix (1f94c19) those three seeds reopen in 8 to 12 s, and seeds 200,001 to 205,000 pass, the slowest in 12.9 s.

A second 100,000, from seed 1,000,001, ran on e35e535 and all passed. But the slowest, 1092991, took 29.5 s, which is a failure in
all but name. A home went deaf while still beating, and its standby had a setback of its own from an earlier fault. Both then looked
equally unsound, the tie went to the home, and four plans in a row stalled on it. Now the witness of a stalled plan costs more than
the other member, and that seed reopens in 8.3 s (trace `both_suspect`). Our first version penalised whichever store was blamed, in
any role. A trace showed it passing over an innocent spare for a store with no copy, so it applies to the witness alone.

A third 100,000, from seed 7,000,001, and 20,000 with three stores a site ran on df9a715, whose Go code is that of a4a2fd0. All
passed, the slowest reopening in 15.2 s. The first range acknowledged 6.8 million early writes.

Early writes had loosened two checks. `not-durable` lets an entry of a plan's epoch be applied, but only once that plan's pair is
promoted and both have synced it, which is as strict as before. `two-writers` had come to let a next home write anything, mail
included, and at any time in its plan. It now admits only a request stamped for the opening, above the marker. So the mutant
`early-stamp` is caught when it writes, and not only if it answers.

## The model

We guessed that dropping a follower's log at a tail, tails on spares, or trimming with no history of epochs might break the
model. None did; `spec/README.md` has the runs. Two things changed. The next home now always cuts its log back to the witness's
end, as the code does, and with that no search needed `boot-plan` until [early writes](outage.md#the-second-pass). And `spare-committed`, which the first model already found
needless, is in neither the model nor the code.

## Mutants

`go run ./internal/tools/sim/mutate -seeds 1000`, on a4a2fd0. Seeds run in parallel, so the one shown is an early one and
not always the lowest. An empty cell means that nothing was caught there. The rows from `restart-promise` on are not rules of the
model.

| rule removed | simulator | directed test |
|---|---|---|
| boot-home | two-writers, seed 8 | TestTraces/poison |
| boot-standby |  | TestTraces/restart |
| boot-verified | diverged, seed 4 | TestWitnessRule |
| boot-plan | two-writers, seed 8 | TestPromotionNeedsEveryReport |
| durable-record | record-not-durable, seed 3 | TestTraces/early-writes |
| fence | lost-write, seed 765 | TestTraces/seal |
| home-sync | not-durable, seed 1 |  |
| follower-sync | not-durable, seed 3 | TestTraces/commit |
| standby-ack | not-durable, seed 2 | TestTraces/apply-matched |
| apply-committed | not-durable, seed 2 | TestTraces/early-tenure |
| read-lease | stale-read, seed 1 | TestTraces/early-writes |
| lease-wait | stale-read, seed 76 | TestTraces/lost-home |
| both-report | lost-write, seed 22 | TestWitnessRule |
| greater-last | lost-write, seed 22 | TestWitnessRule |
| epoch-first |  | TestWitnessRule |
| marker | not-durable, seed 17 | TestTraces/apply-matched |
| home-marker | not-durable, seed 37 | TestPromotionNeedsEveryReport |
| standby-marker | not-durable, seed 7 | TestPromotionNeedsEveryReport |
| pair-at-promoted | out-of-order, seed 4 | TestOperatorsChangeIsOvertaken |
| commit-at-promoted | not-durable, seed 3 | TestTraces/early-abandoned |
| apply-first | stale-read, seed 17 |  |
| complete-home | stuck, seed 27 | TestTraces/tail-first |
| serving-complete | incomplete-standby, seed 4 | TestTraces/no_progress |
| divergence | lost-write, seed 23 | TestTraces/apply-matched |
| fresh-reports | not-durable, seed 46 | TestWitnessRule |
| boot-witness | diverged, seed 535 | TestPromotionNeedsEveryReport |
| marker-first | panic, seed 167 | TestTraces/early-tenure |
| tail-from-base |  | TestBase |
| keep-copies |  | TestTraces/keep-copies |
| reach |  | TestTraces/reach |
| snapshot-keeps | diverged, seed 8 | TestTraces/keep-copies |
| apply-matched | diverged, seed 62 | TestTraces/apply-matched |
| unknown-on-seal | refused-applied, seed 8 | TestTraces/apply-matched |
| bump-keeps-writes | refused-applied, seed 3 | TestTraces/early-overtaken |
| seal-on-skip | not-durable, seed 53 | TestTraces/lost-home |
| promise-survives | stale-read, seed 365 | TestTraces/promise |
| lease-ends-at-seal |  | TestTraces/lease-sealed |
| floor | diverged, seed 4 | TestWitnessRule |
| ack-tenure |  | TestTraces/early-tenure |
| restart-promise |  | TestTraces/promise |
| lease-margin |  | TestTraces/lease-margin |
| mail-applied | money, seed 5 | TestUncommittedWorkIsNeitherSentNorSeen |
| credit-once | money, seed 5 | TestRejectionStandsAfterTheRecipientOpens |
| key-once | doubled, seed 10 | TestKeyGivesItsFirstResultForEver |
| doubt-before-refusal | refused-applied, seed 15 | TestRefusedWritesAreNeverApplied |
| force-fence |  | TestTraces/force |
| recover-leap | out-of-order, seed 59 | TestTraces/recover |
| member-boot |  | TestRacesWithALostDisk/c_briefly_meets_one_who_has_the_entry_that_it_acked |
| early-commit | not-durable, seed 3 | TestTraces/early-abandoned |
| early-stamp | two-writers, seed 17 | TestTraces/early-writes |
| early-read | two-writers, seed 4 | TestTraces/early-writes |
| early-state | lost-write, seed 8 | TestTraces/early-writes |
| early-outbox | money, seed 17 |  |
| early-marker | not-durable, seed 3 | TestTraces/early-writes |
| early-opens | panic, seed 231 | TestTraces/early-abandoned |
| learn-quorum | two-records, seed 22 | TestRacesWithALostDisk/c's_ack_arrives_after_its_boot |
| learn-log-term |  | TestOnlyCopiesOfThisTermCount/an_earlier_leader's_entry |
| learn-member-term |  | TestOnlyCopiesOfThisTermCount/a_copy_taken_in_a_later_term |
| read-whole-log |  | TestRandomFaults/seed=6 |

All 59 are caught, 45 of them by the simulator. Which ones a seed catches shifts as the code does: on ffbf707 a seed caught
`tail-from-base`, and none caught `fence` or `promise-survives`. `small-limits`, which must pass, passed its 1,000 seeds.

On the first run nine survived everything: `marker-first`, `keep-copies`, `reach`, `apply-matched`, `promise-survives`,
`lease-ends-at-seal`, `restart-promise`, `lease-margin` and `boot-plan`. The first eight got traces. The patch for `boot-plan` had
removed the rule only from the store, and the controller enforces it too.
