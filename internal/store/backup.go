package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// archived is the store as a backup.Store.
type archived struct{ copies }

func (a archived) View(id cell.ID) (backup.View, error) { return a.copies.View(id) }

func (a archived) Cut(n uint64) {
	for _, w := range a.workers {
		w.do(func(time.Duration) { w.group.Cut(n) })
	}
}

func (a archived) Tell(m msg.Message) {
	for site := range cell.Site(cell.Sites) {
		a.net.Send(msg.To(cell.Member(site)), m)
	}
}
