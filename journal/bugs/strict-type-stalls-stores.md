# Trying out a strict UnmarshalJSON stalled store after store

**Found by** an independent tester of applications, on real processes. It came with [the trial of such types](lenient-message-type.md), and was in no release.

**How it showed.** An order had a map of 150 lines, 4.6 KB, and an `UnmarshalJSON` that refuses unknown fields. One write sent 50 of them. Each home in turn was failed over as stalled, and cells took no write for up to 42 s. With 60 orders in one batch it was 9 s.

**Cause.** The trial's 4 MiB were for each message, and counted towards no limit of the call. And the name under which an object stands was part of its kind, so each value of a map was tried, at six readings of the whole order: 900 in all.

| Option | Verdict |
|---|---|
| Stop at a type's first refusal of the unknown field | Not built. A strict type can hold a lenient one. |
| Fail a write whose trials pass the limit | Not built. It would refuse a program that does what the manual asks. |
| Try an object without its like siblings, so that each text is short | Not built. A type that reads a list by position would be tried as another, and a check of a total would refuse the text. |
| **Count trials as a function's work** | Chosen. An entry runs no further message past 4 MiB of that. A sender past it leaves the trial to the receiver, which alone keeps a field from being dropped. |
| **Try like objects under eight names at most, and the rest in the second pass** | Chosen too, since each such order still took 70 ms. A map of 400 like values is read under 150 times, where it was read 506. The second pass now skips what the first has tried. |

**Cost.** If a type is lenient, and drops a field of a message that is sent after 4 MiB of work, that message waits where `Send` would have failed.
The ninth like object under a name of its own is now in the second pass, and so [may not be reached](lenient-message-type.md#a-tagged-union) in a long message.

**Tests.** Without the fix, `TestTheTrialsOfManyMessagesAreSpreadOverCalls` decodes 16 MiB in a call, and `TestAMapsValuesAreNotEachTriedAsAKind` fails. `TestAMessageThatItsSenderHadNoTimeToTryStillWaits` guards the receiver's part.
In one run of each of the tester's two cases no store stalled, and the longest gaps between writes were 1.0 and 1.2 s, on three cores.

Many writes at once [still stalled stores](strict-writes-stall.md), and that fix replaced the eight names and the two passes.
