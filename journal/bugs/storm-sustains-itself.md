# A storm kept starved stores overloaded after its surge

**Found by** an independent tester of stress, as [k15](../reproductions.md#k15).

**How it showed.** Five stores share a core with nine busy loops. Callers offer 55% of the capacity, hang up after 0.5 s and retry at once. After a fourfold surge of 8 s, some 30,000 attempts a second went on failing to the end of the run.

**Method.** A trial build counted each second's attempts by kind and outcome, and each store's open writes, queue, band and reads without a lease. It had a switch for each idea, and the variants ran in turn on four cores of a busy machine.

## Causes

In the seconds of a storm that were traced, almost no attempt got 429, and two thirds of those that timed out were **reads**. [Earlier work](../slow-recovery.md) had looked at the writes. There were three loops.

1. **The lease broke.** It could last 400 ms, which a full pair's round trip passes. Each read and each repeat then waited for the standby, timed out like a write, and came back, which kept the round trip long. They waited past the queue, so the shedder saw nothing.
2. **The gate tightened in an overload,** to 0.4 s and a lower least bound, in order to save that lease. Where a commit takes over 0.4 s anyway, it then passed fewer writes than the usual load has. That kept the overload, and so the tight gate.
3. **Reads took the time that writes left at their gate,** and so [slowed the commits that would open it](../slow-recovery.md#payments-do-not-come-first).

## The fix

1. A lease allows five times for the part of a round trip beyond 200 ms, up to 1.2 s. Beneath that round trip nothing changes. The specification has no durations, and so no change.
2. The gate is the same in an overload as at any time.
3. While turns are long, the band takes as much cost from reads as it sheds of writes, down to the reads' weights. Unlike the rule tried earlier, that fades with the writes' band.

| Changes | Answers that reached a caller | Thousands of failures, from 3 to 15 s after the surge |
|---|---|---|
| None | 63, 70% | 387, 333 |
| 1 | 73, 86% | 399, 51 |
| 1 and 3 | 84, 72, 74, 74% | 14, 11, 91, 364 |
| **All three** | 78, 77, 78, 81% | 12, 24, 11, 102 |

The first two runs of the third row measured a low capacity, and so had a lighter load. They nearly made us stop there.
With all three, the storm ended 2, 2, 3 and 7 s after its surge, and some 1,000 attempts a second went on failing. **The script's bound, about 17,000, was met in two runs of four.** It is meant for six cores: here the callers shared the gateways' three.

**Cost.** A failover waits out the standby's promise, so that of a full pair can take 0.8 s longer. So can one within 1.2 s of the log source's start, since a new process assumes the longest promise.
An earlier release assumes 400 ms, and is [kept off the folder](going-back-outruns-a-lease.md) while a longer one may be out. Mixed pairs are safe: a home uses what its standby grants.

**Tests.** The trace `lease-starved`, `TestSlowCommitsDoNotKeepAnOverloadGoing` and `TestPaymentsComeFirstOnAStarvedStore`, one for each loop.

## Still open

The script ran six more times on 2ce92db9, fitted to five cores, and **passed once.** It had 257, 66, 95, 11, 18 and 36 thousand late failures, and 62 to 81% of the answers reached a caller.
The last two ran in turn with 42489090, which had 65 and 69 thousand. So the later start of long leases shows no harm.

Both tests on processes first sent their usual load alone, from the same hurried callers. **Each failed with no surge at all,** in its one such run before the fix. After it the first still did, while the second had 85 failures in the control, and 112,000 after the surge.
A control that may fail shows nothing, so its callers now wait for 6 s. Only failures after the surge are expected, and a run whose control fails is skipped. So is one that passes after the capacity has risen.

- `TestAStormOfHurriedCallersEndsOnStarvedStores`. Its stores have 6% of a core each, and at the usual load a write's median is 0.3 to 0.4 s. A tenth to a half of the writes' attempts outlast their callers, and are answered at the repeat. Only quicker commits can mend that.
- `TestAStormEndsThoughGatewaysAreFullToo`. No store refuses anything: the gateways' doors keep the excess out. But 1,000 to 3,000 callers a second hang up and dial again, and the gateways then take 40% of the shared core for less goodput than 30% gave.
  That uses up the 15% of room. With [the door's later faults](full-gateway-ignores-callers.md#that-lobby-let-a-storm-sustain-itself) mended, it serves about the offered load after the surge, where it had served 60% of it. But attempts go on failing.
  At 65% of the capacity the storm dies away, and met the bound in one run of seven. Callers who wait at the door use up their time there, hang up once they are in, and so cost a connection.
