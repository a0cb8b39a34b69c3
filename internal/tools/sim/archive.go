package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// archive stands in for the backup, as members read it after a founding.
type archive struct {
	// newest has each cell's last entry in the newest cut.
	newest [cell.Count]cell.Mark
	// unreachable fails every reading.
	unreachable bool
}

// startArchive starts the backup, again whenever members lose the setting, and cuts it at what the cells have applied.
func (w *world) startArchive() {
	w.repeat(time.Second, func() bool {
		if m := w.leader(); m != nil && !m.core.State().Backup().On {
			w.ask(func(*failover.State) failover.Request {
				return failover.Request{Op: failover.OpBackup, Backup: &failover.Backup{On: true, Archive: "archive", URL: "s3://archive", Retain: time.Hour}}
			})
		}
		for _, h := range w.histories {
			w.archive.newest[h.id] = h.tip().Mark
		}
		return true
	})
}

func (m *memberHost) readArchive() {
	setting, history, due := m.core.ArchiveToRead()
	if !due {
		return
	}
	reading := failover.Reading{Archive: setting.Archive, URL: setting.URL, Fault: "out of reach"}
	if !m.w.archive.unreachable {
		reading.Marks, reading.Fault = m.w.archive.newest, ""
		m.w.count("readings of the archive")
	}
	m.core.HearArchive(history, reading)
}
