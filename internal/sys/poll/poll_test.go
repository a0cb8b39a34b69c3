package poll

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withEach runs a test on each poller, with the two ends of a connection.
func withEach(t *testing.T, test func(t *testing.T, p Poller, near, far int)) {
	for name, open := range map[string]func() (Poller, error){"own thread": New, "parking": NewParking, "portable": NewPortable} {
		t.Run(name, func(t *testing.T) {
			p, err := open()
			check(t, err)
			defer p.Close()
			ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
			check(t, err)
			defer func() { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) }()
			test(t, p, ends[0], ends[1])
		})
	}
}

func await(t *testing.T, p Poller, want Event) {
	t.Helper()
	var got []Event
	for len(got) == 0 {
		got = p.Wait(Forever, nil)
	}
	if !slices.Equal(got, []Event{want}) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestASocketIsReportedWhileItIsReadyAndWanted(t *testing.T) {
	withEach(t, func(t *testing.T, p Poller, near, far int) {
		check(t, p.Watch(near, 0, Readable))
		if got := p.Wait(time.Millisecond, nil); len(got) > 0 {
			t.Errorf("an empty socket gave %v", got)
		}
		_, err := unix.Write(far, []byte("x"))
		check(t, err)
		await(t, p, Event{near, Readable})
		p.Sleep(time.Millisecond)
		await(t, p, Event{near, Readable})
		check(t, p.Watch(near, Readable, Writable))
		await(t, p, Event{near, Writable})
		check(t, p.Watch(near, Writable, 0))
		if got := p.Wait(0, nil); len(got) > 0 {
			t.Errorf("an unwanted socket gave %v", got)
		}
	})
}

func TestRouseEndsASleepWheneverItComes(t *testing.T) {
	long.Test(t)
	for _, open := range []func() (Poller, error){New, NewParking, NewPortable} {
		p, err := open()
		check(t, err)
		for i := range 200 {
			roused := make(chan struct{})
			time.AfterFunc(time.Duration(i)*time.Microsecond, func() { p.Rouse(); close(roused) })
			p.Sleep(time.Hour)
			<-roused
		}
		p.Close()
	}
}

func TestOtherGoroutinesCanEndAWait(t *testing.T) {
	withEach(t, func(t *testing.T, p Poller, near, _ int) {
		p.Wake()
		if got := p.Wait(Forever, nil); len(got) > 0 {
			t.Errorf("a wake gave %v", got)
		}
		watched := make(chan error)
		time.AfterFunc(time.Millisecond, func() { watched <- p.Watch(near, 0, Writable) })
		await(t, p, Event{near, Writable})
		check(t, <-watched)
	})
}

func TestHungUpLooksBehindUnreadBytes(t *testing.T) {
	withEach(t, func(t *testing.T, _ Poller, near, far int) {
		_, err := unix.Write(far, []byte("x"))
		check(t, err)
		before := HungUp(near)
		check(t, unix.Shutdown(far, unix.SHUT_RDWR))
		if after := HungUp(near); before || !after {
			t.Errorf("hung up: %v before the close, %v after", before, after)
		}
	})
}
