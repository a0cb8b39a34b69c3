package backup

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestASlowLeadersClockMakesNoCutLookFresh(t *testing.T) { checkAges(t, 3*time.Second, time.Hour) }

func TestACutsAgeDoesNotRestOnWallClocks(t *testing.T) {
	if knownbug.Shows(t, "a cut of a second ago is 3601 s old") {
		return
	}
	checkAges(t, -time.Hour)
}

func TestAnAnnouncementThatIsHeardLateMakesNoCutLookFresh(t *testing.T) {
	var heard announcements
	heard.note(7, 0)
	if age := heard.age(7, time.Now().Add(-time.Minute)); age < time.Minute {
		t.Errorf("a cut of a minute ago is %v old", age)
	}
}

func checkAges(t *testing.T, offsets ...time.Duration) {
	for _, homesAhead := range offsets {
		synctest.Test(t, func(t *testing.T) {
			setting := failover.Backup{On: true, Archive: "id", URL: "file:///place", Since: time.Now()}
			members := map[string]*Coordinator{}
			for _, name := range []string{"leader", "follower"} {
				c := NewCoordinator(func(_ msg.Addr, m msg.Message) {
					if name == "leader" {
						members["follower"].HearOrder(m.(*msg.BackupOrder))
					}
				}, slog.New(slog.DiscardHandler))
				c.tick(Cluster{Backup: setting})
				c.progress.loaded, members[name] = true, c
			}
			leader := members["leader"]
			announceFor := func(seconds int) {
				for range seconds {
					leader.tick(Cluster{Backup: setting, Leading: true, Members: []cell.NodeID{cell.Member(2)}})
					time.Sleep(time.Second)
				}
			}
			announceFor(100)
			marked := time.Now().Add(homesAhead - time.Second).UnixMicro()
			leader.progress.news = msg.BackupNews{Cut: leader.cut, UnixMicro: marked}
			for id := range cell.Count {
				leader.progress.cells[id].head = msg.Head{Cut: leader.cut, UnixMicro: marked}
			}
			if s := leader.Status(setting, nil); s.AgeSeconds != 1 || len(s.Behind) != 0 {
				t.Errorf("with the homes %v ahead, a cut of a second ago is %v s old, and %d cells are behind", homesAhead, s.AgeSeconds, len(s.Behind))
			}
			// No later cut becomes restorable.
			const stuckFor = 10000
			announceFor(stuckFor)
			for name, c := range members {
				if s := c.Status(setting, nil); s.AgeSeconds != stuckFor+1 || len(c.progress.announced) > maxAnnouncements {
					t.Errorf("with the homes %v ahead, the %s calls it %v s old, and keeps %d announcements", homesAhead, name, s.AgeSeconds, len(c.progress.announced))
				}
			}
		})
	}
}
