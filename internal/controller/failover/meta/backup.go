package meta

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
)

// Backup is the setting of the cluster's continuous backup.
type Backup struct {
	On bool `json:"on"`
	// Archive is the id of the archive at URL. Both outlast a stop, so that it can be taken up again.
	Archive string        `json:"archive"`
	URL     string        `json:"url"`
	Retain  time.Duration `json:"retain_ns"`
	// Since is when it was last started. A request that leaves it zero means now.
	Since time.Time `json:"since,omitzero"`
}

// Backup returns the setting, which is zero if no backup was ever started.
func (s *State) Backup() Backup { return s.backup }

func codeBackup(c *codec.Coder, b *Backup) {
	codec.Bool(c, &b.On)
	codec.String(c, &b.Archive)
	codec.String(c, &b.URL)
	codec.Int(c, &b.Retain)
	if b.Archive != "" {
		codeTime(c, &b.Since)
	}
}
