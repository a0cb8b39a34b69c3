# Pins

## The problem

A [restored cluster](restore-first.md) reads its history in the archive until it has fetched it, which can take days. If the archive's own cluster still runs, as in a drill or after a restore to an earlier time, it merges its segments or sends them cold,
and its expiry then removes the old ones. The rows are still in the archive, but in volumes that the restored cells cannot use. Only the manual guarded that. With the pin left out, `TestNoExpiryRemovesWhatARestoreBorrows` loses a volume.

## Options

| Option | Verdict |
|---|---|
| Refuse to borrow from an archive whose newest cut is recent | A cluster that is only down comes back, and a real disaster has a recent cut |
| A lease that the restored stores renew | An outage of theirs becomes a loss, and every store needs the right to write |
| Never expire a volume | Each row would be kept once for every merge |
| Borrow only copies of cold volumes, which every later snapshot lists | Needs no write. But 45 days still go through the log, and everything without `history` |
| Hold back the whole cut | A forgotten drill keeps all the log from then on |
| **A pin that lists the borrowed segments** | A forgotten one costs at most the local history of that day |

## The race

An expiry picks its objects minutes before it removes them, and not every S3 server has conditional writes. So each side writes before it reads, as in Dekker's algorithm.
The expiry notes and removes its cuts, and only then reads the pins. The restore writes its pin, and only then looks at that note and for its cut. The test pins at each of an expiry's steps in turn.

The note used to have the highest expired cut that was listed. It now has the one beneath the oldest kept, since a short listing could leave a cut between the two, with a manifest and no protection.
The manifest is looked for too, because two expiries can overwrite each other's note. An index names the pins, so a pin is missed only if two restores write that at once and a listing is short as well.

## Without the right to write

Nothing can then stop an expiry, and nothing shows that the old cluster is gone. So the command loads all history, as b12e7723 did, and says why. An expiry can make that fail, but never lose what has been served.
A refusal would have been clearer, but would break a restore that follows the released manual. `--unpinned` is for a locked copy, where the operator knows that nothing expires.

## Left

Nothing removes a pin by itself. The restored cluster could once every copy has fetched, but a drill's cluster is usually destroyed before that, so the command is needed anyway.
