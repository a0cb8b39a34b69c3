# A store whose loops had stopped looked healthy

Found by an independent tester of strained machines, as the second half of the bug of many cores.

## How it showed

Both stores of a pair handled no message, while their tickers repeated the last reports. `status` counted their cells as serving.

## Cause

A store measured only work that had begun and was stuck. Work that never began showed nowhere.

## Fix

The sender of beats now times each report of a copy with a duty. What exceeds 3 s is sent as the store's stall, marked as neglect. Pauses of the whole process do not count.

The simulator corrected two first guesses. A dormant copy that joined a plan seemed to have been neglected for minutes, so the time counts from the start of the duty. And slow disks elsewhere excused the stall for 18 s or for good, which is why it is marked.

## Tests

`TestReportsThatNoLoopRenewsVouchForNothing` moved to the simulator, since the controller's rig does not run the stores' code for beats.
