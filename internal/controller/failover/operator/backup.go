package operator

import (
	"cmp"
	"time"
)

const (
	// MinRetain keeps a cut for long enough to be read.
	MinRetain   = 10 * time.Second
	maxURLBytes = 2048
)

// backupTime dates a setting after the last one, even if a fast clock has dated that. The archive orders them so.
func (d *draft) backupTime() time.Time {
	if last := d.State.Backup().Since; !d.Wall.After(last) {
		return last.Add(time.Millisecond)
	}
	return d.Wall
}

func (d *draft) setBackup() error {
	switch b := d.Backup; {
	case b == nil:
		return refuse(CodeInvalid, "give the backup's setting")
	case (b.On || b.Archive != "") && (b.Archive == "" || !PlainText(b.Archive) || b.URL == "" || len(b.URL) > maxURLBytes):
		return refuse(CodeInvalid, "a backup needs an archive, and a URL of at most %d bytes", maxURLBytes)
	case b.Archive != "" && b.Retain < MinRetain:
		return refuse(CodeInvalid, "a backup is retained for at least %v", MinRetain)
	case (!b.On || b.Archive != d.State.Backup().Archive) && d.leap.NeedsArchive():
		return refuse(CodeNotNow, "most members have restarted, and the running backup must show that the stores are on their latest folders; "+
			"stop or replace it once no cell is unconfirmed. `cellgate status` says what they wait for")
	case b.On && d.leap.LacksArchive():
		return refuse(CodeNotNow, "most members have restarted, and a backup that begins now cannot show that the stores are on their latest folders; "+
			"start it once no cell is unconfirmed. `cellgate status` says what they wait for")
	case !b.On:
		d.backup = new(d.State.Backup())
		if b.Archive != "" { // A start that failed gives the last archive back.
			d.backup = new(*b)
			d.backup.Since = cmp.Or(b.Since, d.backupTime())
		}
		d.backup.On = false
		d.say("stop the backup")
		d.warn("writes from now on are in no backup")
	default:
		d.backup = new(*b)
		d.backup.Since = cmp.Or(b.Since, d.backupTime())
		d.say("back up to %q, and retain %v", b.URL, b.Retain)
	}
	return nil
}
