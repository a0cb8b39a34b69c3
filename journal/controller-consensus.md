# The controller's consensus: bad disks and a fast successor

All times here are simulated, on the lab's round trips with 20 ms of jitter and 1% loss.

## A member that returns with an old or empty disk

Raft assumes that a member remembers its votes and acknowledgements. An operator who replaces a
machine, or restores a disk image, breaks that, and `go.etcd.io/raft` then panics or loses committed
entries. A lost entry here is a cell record, and two records with one epoch can mean two writers.

We use a boot rule worked out before the project began (`internal/controller/consensus/boot.go`): on every
start a member copies the best log from three peers, and random tokens void whatever was counted
from its earlier life. To check our own version of it we removed each step in turn, with
`go test -overlay`, and ran the seven directed races:

| Removed | Races that then fail |
|---|---|
| rebuilding when a peer's token changes | the late ack |
| naming the receiver's token | the vote that outlives two disks |
| a new token before answering | the late ack, the frozen candidate |
| adopting the best log | meeting one who has the entry |
| raising the term | voting twice |
| the third answer | meeting only those who lack the entry |

The whole rule passes all seven, and 3,000 seeds of random faults
(`go test ./internal/controller/consensus -run RandomFaults -seeds 3000`).

The rule made the disk simple. A torn or damaged file needs no repair logic: the frames before the
damage are an old disk, which is already safe. Treating any bad frame as an empty disk was the first
plan, and was dropped on reasoning: a power loss everywhere can tear the last frame of several
members at once, and the rule allows only one bad disk.

The price: every start forces an election, and a member needs three peers to start.

## Replacing a dead leader

One site in five holds the leader, and no cell moves until it is replaced. The library's random
time-out also comes from `crypto/rand`, which a seeded simulation cannot replay. So only a leader's
library is ticked, and the members pick an heir from what their beats say: the best log, then the
nearest quorum.

Time from cutting the leader off until its successor's first proposal is applied
(`go test ./internal/controller/consensus -run '^$' -bench Succession -benchtime 300x`; the last three rows
are from 200 seeds, the last two with one line removed):

| Design | Median ms | p99 ms |
|---|---|---|
| Each member waits for 300 ms of silence | 502 | 864 |
| The site detector's verdict, assumed at 150 ms, ends the wait (shipped) | 331 | 685 |
| The same, with ordinary pre-vote messages | 374 | 743 |
| The same, with the first proposal held until followers answer the empty entry | 387 | 755 |

At twice the round trips the first two medians are 672 and 495 ms.

- **Beats as pre-votes.** A member that gives up its leader says so at once. That says all that a
  pre-vote would, so the heir counts it as one. It still takes three members to depose a leader, so
  one cut link or two false alarms change nothing.
- **The first proposal rides with the empty entry.** The library pauses each follower after its first
  probe, so we add the entries to that probe. The new leader may not have applied its predecessor's
  last entries yet; every move is a compare-and-set, so a stale one merely fails.

These rows predate the next section, with which the second is 314 and 465 ms.

The p99 is about 350 ms above the median. We did not trace why. A lost vote request, which waits out
the 250 ms left to a ballot, would explain it.

Not tried: moving the leadership back to the best-placed site. The boot rule has not been checked
with leadership transfer.

## Learning of a commit

A follower heard of a commit three hops after the proposal, and its site's stores and gateways with it.
Now each member beats as soon as it has saved entries, and counts the beats whose log ends in the present
term (`internal/controller/consensus/learn.go`). [The outage](outage.md#the-second-pass) has the gain.

- **It broke ReadIndex**, and 3 of the 24 default seeds of `TestRandomFaults` said so at once. A follower
  can apply an entry before the leader knows that it is committed, so the leader's commit index no longer
  bounds what has been seen. A read now waits for the leader's whole log.
- **The boot rule needed no new field.** The first version put a sum of all five tokens in each beat,
  and counted only equal sums. But a leader knows one token of each peer for its whole term, so a member
  that has answered a hello takes no more of that term's entries. The one gap was an entry taken and not
  yet saved when the hello came; answering now drops those. We found no schedule that loses an entry
  through that gap, so no test covers it.
- Removing each step of the boot rule still fails the same races.

## Two made-up messages

The library is handed two messages that nobody sent: a pre-vote for each orphan's beat, and a heartbeat that carries a learnt commit.
Together they save about 60 ms of an outage. Both were kept, and the argument for each stands beside its code.

| Message | It would be unsafe if | Test |
|---|---|---|
| Pre-vote | it ever counted as a vote | `TestOrphansBeatsElectNobody` |
| Heartbeat | it committed on too few copies, or another term's entry | `TestOnlyCopiesOfThisTermCount`, and the mutants `learn-*` |
| Heartbeat | its answer confirmed a read | `TestLearningConfirmsNoRead` |

The last rests on the library, which ignores an answer with no context, so the test also guards an upgrade. The two new tests were each
run against a planted bug.
