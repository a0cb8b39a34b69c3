package failover

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
)

const (
	// MinRetain keeps a cut for long enough to be read.
	MinRetain   = 10 * time.Second
	maxURLBytes = 2048
)

// Backup is the setting of the cluster's continuous backup.
type Backup struct {
	On bool `json:"on"`
	// Archive is the id of the archive at URL. Both outlast a stop, so that it can be taken up again.
	Archive string        `json:"archive"`
	URL     string        `json:"url"`
	Retain  time.Duration `json:"retain_ns"`
	// Since is when it was last started.
	Since time.Time `json:"-"`
}

// Backup returns the setting, which is zero if no backup was ever started.
func (s *State) Backup() Backup { return s.backup }

func (d *draft) setBackup() error {
	switch b := d.Backup; {
	case b == nil:
		return refuse(CodeInvalid, "give the backup's setting")
	case (b.On || b.Archive != "") && (b.Archive == "" || !plainText(b.Archive) || b.URL == "" || len(b.URL) > maxURLBytes):
		return refuse(CodeInvalid, "a backup needs an archive, and a URL of at most %d bytes", maxURLBytes)
	case b.Archive != "" && b.Retain < MinRetain:
		return refuse(CodeInvalid, "a backup is retained for at least %v", MinRetain)
	case !b.On:
		d.backup = new(d.state.backup)
		if b.Archive != "" { // A start that failed gives the last archive back.
			d.backup = new(*b)
			d.backup.Since = d.wall
		}
		d.backup.On = false
		d.say("stop the backup")
		d.warn("writes from now on are in no backup")
	default:
		d.backup = new(*b)
		d.backup.Since = d.wall
		d.say("back up to %q, and retain %v", b.URL, b.Retain)
	}
	return nil
}

func codeBackup(c *codec.Coder, b *Backup) {
	codec.Bool(c, &b.On)
	codec.String(c, &b.Archive)
	codec.String(c, &b.URL)
	codec.Int(c, &b.Retain)
	if b.Archive != "" {
		codeTime(c, &b.Since)
	}
}
