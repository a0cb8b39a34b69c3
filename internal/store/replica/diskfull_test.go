package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestACellOnlyReadsWhileEitherOfItsDisksIsFull(t *testing.T) {
	for _, full := range []string{"a", "b"} {
		s, home, _ := newScripted(t, bulky)
		s.named(full).group.SetDiskFull(true)
		s.run(10 * time.Second)
		if r := home.ask(t, s, write("count")); r.Status != msg.Overloaded || !r.DiskFull {
			t.Errorf("with %s full, a write got %+v", full, r)
		}
		home.group.Step(s.now, msg.To(home.self.Store), &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: otherCell, Body: []byte("count")})
		if r := home.ask(t, s, msg.Request{Body: []byte("count")}); r.Status != msg.Done {
			t.Errorf("with %s full, a read got %+v", full, r)
		}
		if h := home.report.Home; !h.DiskFull || h.Refusing < 5*time.Second {
			t.Errorf("with %s full, the home reports %+v", full, h)
		}
		s.named(full).group.SetDiskFull(false)
		s.run(2 * time.Second)
		if r := home.ask(t, s, write("count")); string(r.Body) != "+" {
			t.Errorf("with room on %s again, the first write got %+v", full, r)
		}
	}
}

func TestAQueryThatAwaitsATimerIsAnsweredOnAFullDisk(t *testing.T) {
	for _, full := range []string{"a", "b"} {
		a := newAlarms(t)
		a.write("last 5s")
		a.script.named(full).group.SetDiskFull(true)
		for _, want := range []string{"unfired", "!"} {
			a.play("run 6s")
			a.replies = nil
			a.send(msg.Request{Body: []byte("prefer last")})
			if a.play("run 1s"); len(a.replies) != 1 || a.replies[0].Status != msg.Done || string(a.replies[0].Body) != want {
				t.Errorf("the query was not served %q: %+v", want, a.replies)
			}
			a.script.named(full).group.SetDiskFull(false)
		}
	}
}
