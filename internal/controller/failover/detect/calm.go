package detect

import "time"

// CalmTick is how long a member may leave beats and gossip unread while no verdict is near.
const CalmTick = 25 * time.Millisecond

// Calm reports whether no verdict is near: every site and store that is not dead has been heard so lately that a
// member which looks again in a CalmTick will still be in time for the first suspicion.
func (d *Detector) Calm() bool {
	for id := range d.siteIDs.All {
		if s := &d.sites[id]; id != d.self.site && !s.dead && d.awake-s.lastAwake > deafAfter {
			return false
		}
	}
	return d.Missing() == nil
}

// Arrival returns the likely arrival of a message that is read now, and had not come by the last read. Were it
// dated by its reading, silence would be timed from too late, and every verdict would wait for the difference.
func Arrival(lastRead, now time.Duration) time.Duration { return now - min(now-lastRead, CalmTick)/2 }
