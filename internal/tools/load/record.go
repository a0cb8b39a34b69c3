package load

import "github.com/ferrowise/cellgate/internal/tools/history"

const (
	batchAttempts = 1024
	// maxBatches lets the disk stall for some seconds. After that the loop waits,
	// and its requests count as late: none goes unrecorded.
	maxBatches = 256
)

// recorder takes attempts from the loop to the files, so that the loop never
// waits for a disk that the stores are syncing.
type recorder struct {
	batch       []history.Attempt
	full, spare chan []history.Attempt
}

func newRecorder() *recorder {
	return &recorder{full: make(chan []history.Attempt, maxBatches), spare: make(chan []history.Attempt, maxBatches+2)}
}

func (r *recorder) add(a *history.Attempt) {
	r.batch = append(r.batch, *a)
	if len(r.batch) < batchAttempts {
		return
	}
	r.full <- r.batch
	select {
	case r.batch = <-r.spare:
	default:
		r.batch = make([]history.Attempt, 0, batchAttempts)
	}
}

// close follows the last add.
func (r *recorder) close() {
	r.full <- r.batch
	close(r.full)
}

// run writes batches until the recorder is closed.
func (r *recorder) run(out *history.Writer) {
	for batch := range r.full {
		for i := range batch {
			out.Add(&batch[i])
		}
		r.spare <- batch[:0]
	}
}
