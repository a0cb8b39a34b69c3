package throttle

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
)

func TestNewestBulletinCountsAndFades(t *testing.T) {
	var b Board
	b.Hear(0, Bulletin{Store: 10, Seq: 65535, Floor: 200}, Bulletin{Store: 10, Seq: 0, Floor: 20, Levels: []byte{7, 90, 8}})
	b.Hear(0, Bulletin{Store: 10, Seq: 65534, Floor: 200})
	for at, want := range map[time.Duration][2]Level{0: {90, 20}, 3 * fadeTime: {90 - 3*Halving, 0}, keepTime + 1: {0, 0}} {
		if got := [2]Level{b.Level(at, 10, 7), b.Level(at, 10, 8)}; got != want {
			t.Errorf("after %v the levels are %v, want %v", at, got, want)
		}
	}
}

func TestBulletinDiesOut(t *testing.T) {
	var boards [2]Board
	var told [2]time.Duration
	boards[0].Issue(time.Second, Bulletin{Store: 10, Floor: 1})
	tellings := 0
	for now := time.Second; now < time.Minute; now += time.Millisecond {
		for i := range boards {
			news := boards[i].Tell(now, &told[i])
			boards[1-i].Hear(now, news...)
			tellings += len(news)
		}
	}
	if tellings < 1 || tellings > 4 {
		t.Errorf("two nodes told each other one bulletin %d times", tellings)
	}
}

func TestRestartedStoreOutbidsItsOldBulletin(t *testing.T) {
	var store, gateway Board
	old, told := Bulletin{Store: 10, Seq: 500, Floor: 200}, time.Duration(0)
	gateway.Hear(time.Second, old)
	store.Hear(time.Second, old)
	store.Issue(time.Second, Bulletin{Store: 10, Floor: 5})
	if gateway.Hear(time.Second, store.Tell(time.Second, &told)...); gateway.Level(time.Second, 10, 0) != 5 {
		t.Error("the gateway kept the old level")
	}
}

func TestBoardIsBounded(t *testing.T) {
	var b Board
	for news := (Bulletin{Floor: 1}); news.Store < 2*maxBulletins; news.Store++ {
		b.Hear(0, news)
	}
	if len(b.posts) != maxBulletins {
		t.Errorf("it has %d bulletins", len(b.posts))
	}
	if b.Hear(2*keepTime, Bulletin{Store: 9999, Floor: Patient}); !b.Congested(2*keepTime, 9999) {
		t.Error("old bulletins made no room")
	}
}

// Every node would keep it, and put it in its messages.
func TestOversizedBulletinIsMalformed(t *testing.T) {
	for size, fits := range map[int]bool{2 * cell.Count: true, 2*cell.Count + 2: false} {
		w := codec.Writer(nil)
		CodeBulletins(&w, &[]Bulletin{{Levels: make([]byte, size)}})
		r := codec.Reader(w.Buffer())
		if CodeBulletins(&r, new([]Bulletin)); (r.Done() == nil) != fits {
			t.Errorf("reading %d bytes of levels: %v", size, r.Done())
		}
	}
}
