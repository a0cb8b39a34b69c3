# A feed owns a folder, and guesses nothing about files

## The problem

A feed wrote to whatever file a shell had opened for it. Others then renamed, copied, truncated, edited or removed that file, and the feed inferred what they had done from its inode, time of birth, links, path and a checksum of its tail.
That took 608 lines, and seven of the feed's twelve bug files. It could not be finished: [no feed can know](bugs/feed-rotation-loses-rows.md) where a copy ended, so one that was truncated over an hour later lost rows.

The cause is that two parties change one file.

## Options

| Option | Verdict |
|---|---|
| Keep the file, and repeat more rows | Any rule has a longest time, or never frees a byte |
| The feed opens the file, and reopens it on SIGHUP | A reader still sees torn rows, and `copytruncate` still loses some |
| Rename a finished file into a folder, then save the cursor | A kill in between, and a reader that takes the file, leave no trace. The file comes twice, and with other rows if a newer cut has come |
| Learn the place from the last file's name | The reader may have deleted every file |
| **Save the cursor between the draft and its rename** | Chosen. The cursor counts the file, so the next run knows whether a draft is to be deleted or renamed, and never looks for a finished one |

A file is one cut, since a cut is the only place from which a feed can go on. A cut with no rows makes none.

## Corners

- **The lock is on the folder itself,** which no reader's `rm` removes. Every step goes through a handle of that folder, or a second feed in a new folder of the same name would share a draft with the first.
- **The cursor is in a subfolder,** which appears by a rename with the cursor in it. So `rm FOLDER/*` spares it, and after `find -type f -delete` the feed refuses to run, where it would have given everything again. A folder beside it could be on another file system.
- **A save that fails may have taken effect,** so the run that fails leaves that draft for the next to judge. A draft that is not finished is deleted at once, to free a full disk.
- **A draft that someone removes** would look given. The feed sees its rename fail, and puts the earlier cursor back.
- **`--follow` took a file's name, and now may stand alone.** Its value is optional, and a name that follows it is found by its place among the arguments, so released command lines still parse.
- A released cursor may say that its file had lost rows which were yet to be repeated. To ignore that would lose them, so it is refused, with advice.

## Tried on processes

A lab took 500 transfers a second for two minutes. One reader took and deleted each file as it appeared, from three feeds. Each gave just the 157,213 rows of a plain export, once.

| Feed | What it met |
|---|---|
| One | 165 kills, at random moments and at chosen calls of `fsync` and `renameat`, and 35 such calls failing with `ENOSPC`. They left an uncounted draft 65 times, and a counted one 23 times. A second feed was refused |
| One on a disk of 8 MiB | The disk was filled beneath it. It failed 31 times in a draft, and 3 times in the cursor |
| One that began as b12e7723's, with `>>` | It went on from that cursor, into a folder |

No power was cut: the order of the syncs is argued, not tested.

## Cost, and what is left

Five syncs for a cut with rows, about once a second, and a file to match. The first file holds the whole table, and a kill begins it again, as it did the first pass before.
Rows still come again across a gap in the archive's log. To leave those out, the feed would have to compare whole cells with a cut that may have expired.
A feed on standard output could then no longer mend a torn row in a file, so it [refuses one](bugs/feed-appended-to-a-file.md).

**Tests:** `TestAFolderLosesAndDoublesNoRowWhereverItsFeedIsKilled`, `TestAFolderLosesAndDoublesNoRowWhereverAStepFails`, and the rest of `folder_test.go`.

## Details

- Each cut that has rows becomes one file, such as `000000000001.csv`, with its own header. A second feed on the folder is refused, and so is a saved position that is damaged or too old for the folder's files. Removing all of `.feed` gives every row again.
- `--follow FILE` lists withdrawn rows in `FILE.withdrawn`.
