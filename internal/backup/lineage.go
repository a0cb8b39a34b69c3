package backup

import (
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// An archive outlives the cluster's folders. If those all go back to earlier copies, the cluster uses the same epochs and
// positions again for other entries. So a mark does not prove that a home's log goes on from a head: the state's digest
// does. A home that finds a head to be of another history begins the log again, in the next generation.

// digestAfter returns the digest of a state that had one before some entries. It reports false if they were made on another state.
// Zero stands for a digest that is not known, as in a head of a release that kept none.
func digestAfter(digest uint64, entries []cell.Entry) (_ uint64, follows bool) {
	for _, e := range entries {
		before, after, ok := integrity.Totals(e)
		if !ok {
			continue // If it changes the state all the same, the next entry does not follow, which costs only a snapshot.
		}
		if digest != 0 && digest != before {
			return 0, false
		}
		digest = after
	}
	return digest, true
}

// disowns reports whether a view, which is not past a head, shows that head to be of another history. A head may also be ahead
// because the cell has a new home. But it then has every cut that the view has marked.
func disowns(view View, h *msg.Head) bool {
	if view.Applied() == h.Last {
		return h.Digest != 0 && !view.Provisional() && view.Digest() != h.Digest
	}
	meta, err := replica.ReadMeta(view)
	return err == nil && view.Applied().Less(h.Last) && meta.Cut > max(h.Cut, h.Seq/archive.SeqsPerCut)
}

// restart begins a cell's log again at a view's entry. The cell then needs a snapshot.
func (e *extension) restart(view View, generation uint64) {
	h := &e.head
	// The time of the last mark stays, since it dates a standstill.
	*h = msg.Head{Cell: h.Cell, Generation: generation, Start: view.Applied(), Last: view.Applied(), UnixMicro: h.UnixMicro}
	if !view.Provisional() {
		h.Digest = view.Digest()
	}
	if meta, err := replica.ReadMeta(view); err == nil { // A copy that cannot be read gives no snapshot either.
		h.Origin = meta.Origin
	}
	e.piece, e.restarted = archive.Piece{}, true
}

// logID tells a cell's unbroken logs in one archive apart.
type logID struct {
	Generation uint64    `json:"generation"`
	Start      cell.Mark `json:"start"`
}

func logOf(h *msg.Head) logID { return logID{h.Generation, h.Start} }
