# With appkit, bodies that were too long filled a gateway before it refused them

**Found by** an independent tester of applications. 32 bodies of 1 MB, each a list of empty structs, took a gateway from 25 MiB to 3.9 GiB for 45 s, and 15% of other callers failed. ee73f9b took 3 GiB for 11 s.

**Cause.** The limit of 64 KiB was checked last, after the body had been decoded, encoded and decoded again. ee73f9b measured the input's own encoding, so that spaces did not count, and that order had been kept.

| Option | Verdict |
|---|---|
| Measure the body first, without its spaces (6463fce) | 0.6 s and 77 MiB. But a tester of the fix repeated a write that ee73f9b had applied, of 68 KB as sent and 30 KB as encoded, and got 400 |
| A looser first limit, or a count of the body's values | Only moves that threshold, and a map of nulls passes the count |
| **Decode long bodies one at a time, and only once** | Chosen. No answer changes |

A second tester had such a repeat refused once the struct had changed. A body that is too long is now refused like any that does not fit, after its key has been looked up.

**Cost.** Long bodies wait for each other, and can keep one core busy. Each has its key looked up before it is refused.

**Tests:** `TestBodiesThatMayBeTooLongAreDecodedOneAtATime` and `TestABodyIsNotTooLongForTheEmptyFieldsThatItSpellsOut`.

## A short body whose struct has grown

An independent reader saw the same mistake one step on, and appkit's tests showed it. A body of 49 KB, a list of empty structs, encoded as over 1.5 MiB once those had gained four times.
The gateway then answered its repeat with 413 before any cell had looked up the key. Such a body is now refused like the others, with 400 as in ee73f9b (`TestARepeatIsNotTooLargeForTheFieldsThatItsStructHasGained`).

A refused body cannot always be matched with a key of ee73f9b. That repeat got a plain 400, though it had been applied. It now gets the [warning](key-reused-after-upgrade.md#what-an-old-key-cannot-tell) that other such misses do
(`TestOnlyAReleasedKeyIsRefusedWithADoubt`). Neither costs anything.
