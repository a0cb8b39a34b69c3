package h2

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// message is a Receiver that keeps the body.
type message struct {
	id    uint32
	body  []byte
	reset bool
	// whole, if set, is called at the end.
	whole func(*message)
	ended bool
}

func (m *message) Headers(_ []hpack.HeaderField, end bool) { m.Data(nil, end) }
func (m *message) Reset(http2.ErrCode)                     { m.reset = true }

func (m *message) Data(p []byte, end bool) {
	m.body, m.ended = append(m.body, p...), end
	if end && m.whole != nil {
		m.whole(m)
	}
}

// talk passes on what each has to say, until both are silent.
func talk(t *testing.T, a, b *Session) {
	for silent := 0; silent < 2; a, b = b, a {
		out := a.Output()
		silent++
		if len(out) > 0 {
			silent = 0
		}
		if err := b.Receive(out); err != nil {
			t.Fatal(err)
		}
	}
}

// The bodies add up to several windows, and some streams stay open while thousands pass.
func TestEachAnswerReachesItsOwnStream(t *testing.T) {
	long.Test(t)
	var asked []*message
	server := NewServer(func(id uint32) Receiver {
		return &message{id: id, whole: func(m *message) { asked = append(asked, m) }}
	})
	client, waiting := NewClient(), 0
	answer := func(i int) {
		server.Recurring(":status", "200")
		server.Send(asked[i].id, asked[i].body)
		asked = slices.Delete(asked, i, i+1)
	}
	for i := range 10_000 {
		body := bytes.Repeat(fmt.Append(nil, i), rand.N(1<<rand.N(16)))
		waiting++
		id := client.Open(&message{whole: func(m *message) {
			waiting--
			if !bytes.Equal(m.body, body) {
				t.Fatalf("request %d was answered with %.20q", i, m.body)
			}
		}})
		client.Recurring(":method", "POST")
		client.Send(id, body)
		talk(t, client, server)
		if i%100 == 0 {
			server.Trim()
		}
		for len(asked) > rand.N(300) {
			answer(len(asked) - 1 - rand.N(1+rand.N(len(asked))))
		}
	}
	for len(asked) > 0 {
		answer(0)
	}
	talk(t, server, client)
	if client.Trim(); client.Swollen() {
		t.Error("an idle session keeps the memory of its bursts")
	}
	if left := client.Streams() + server.Streams() + len(server.streams.lapped) + server.Unsent(); waiting != 0 || left != 0 {
		t.Errorf("%d wait for an answer, and %d things are kept", waiting, left)
	}
}

func TestGoAwayRefusesOnlyTheStreamsThatWereNotTaken(t *testing.T) {
	server, client := NewServer(func(uint32) Receiver { return new(message) }), NewClient()
	var taken, late message
	client.Send(client.Open(&taken), nil)
	talk(t, client, server)
	server.GoAway()
	client.Send(client.Open(&late), nil)
	talk(t, client, server)
	if taken.reset || !late.reset || server.Streams() != 1 || client.CanOpen() {
		t.Errorf("taken: %+v, late: %+v, and the server has %d", taken, late, server.Streams())
	}
}

// bare is a client that sends a server only the frames that a test writes.
type bare struct {
	*http2.Framer
	t      *testing.T
	server *Session
	out    bytes.Buffer
}

func newBare(t *testing.T) *bare {
	c := &bare{t: t, server: NewServer(func(uint32) Receiver { return new(message) })}
	c.Framer = http2.NewFramer(&c.out, nil)
	c.out.WriteString(http2.ClientPreface)
	_ = c.WriteSettings()
	return c
}

func (c *bare) flush() {
	c.t.Helper()
	if err := c.server.Receive(c.out.Next(c.out.Len())); err != nil {
		c.t.Fatal(err)
	}
}

// ask opens a stream, and has the server answer it with so many bytes.
func (c *bare) ask(id uint32, block []byte, answerBytes int) {
	c.t.Helper()
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, EndStream: true})
	c.flush()
	c.server.Send(id, make([]byte, answerBytes))
}

func TestABlockMayBeginWithTwoUpdatesOfTheTablesSize(t *testing.T) {
	var block bytes.Buffer
	c, encoder := newBare(t), hpack.NewEncoder(&block)
	for i, smallest := range []uint32{tableBytes, 1024, 31, 30, 0} {
		encoder.SetMaxDynamicTableSize(smallest)
		encoder.SetMaxDynamicTableSize(tableBytes)
		field := hpack.HeaderField{Name: "a", Value: "b"}
		_ = encoder.WriteField(field)
		c.ask(uint32(2*i+1), block.Next(block.Len()), 0)
		if got := c.server.fields; len(got) != 1 || got[0] != field {
			t.Errorf("after a size of %d it read %v", smallest, got)
		}
	}
}

func TestAnswersThatAwaitTheirTurnAreKeptAndShortOnesGoFirst(t *testing.T) {
	const unread, page, nextPage, payment = 1, 3, 5, 7
	c := newBare(t)
	c.ask(unread, nil, 2*firstWindow)
	c.ask(page, nil, firstWindow)
	c.ask(nextPage, nil, firstWindow)
	c.ask(payment, nil, 100)
	time.Sleep(time.Millisecond)
	asked := time.Now()
	_ = c.WriteWindowUpdate(0, 1000)
	c.flush()
	if c.server.IsOpen(payment) {
		t.Error("a short answer waits behind long ones")
	}
	c.server.ResetBlocked(asked)
	if got := c.server.streams.above(0); !slices.Equal(got, []uint32{page, nextPage}) {
		t.Errorf("streams %v are open, want only the two whose own windows have room", got)
	}
	c.server.ResetBlocked(time.Now().Add(time.Nanosecond))
	if c.server.Output(); c.server.Streams()+c.server.Unsent() != 0 {
		t.Error("answers are kept though none makes progress")
	}
}

// FuzzBlock checks that hpack reads back what a Block encodes, as the table fills and is dropped.
func FuzzBlock(f *testing.F) {
	f.Add("A=1 A=1 b=2 A=3 b=2 A=1", 5)
	f.Add("a="+strings.Repeat("x", 127)+" b="+strings.Repeat("y", 3900)+" c=z c=z", 99)
	var many []string
	for i := range 200 {
		many = append(many, fmt.Sprint("n", i%70, "=", i%3))
	}
	f.Add(strings.Join(many, " "), 180)
	f.Fuzz(func(t *testing.T, fields string, dropAt int) {
		b, decoder := Block{room: tableBytes}, hpack.NewDecoder(tableBytes, nil)
		for i, field := range strings.Split(fields, " ") {
			name, value, _ := strings.Cut(field, "=")
			if i == dropAt {
				b.dropTable()
			}
			b.Recurring(name, value)
			b.Varying(name, []byte(field))
			got, err := decoder.DecodeFull(b.take())
			name = strings.ToLower(name)
			if err != nil || !slices.Equal(got, []hpack.HeaderField{{Name: name, Value: value}, {Name: name, Value: field}}) {
				t.Fatalf("%q came back as %v (%v)", field, got, err)
			}
		}
	})
}

// FuzzSession gives each end any input, in pieces of some size. What it says must be whole
// frames, and it must keep nothing once closed.
func FuzzSession(f *testing.F) {
	echo := func() (s *Session) {
		return NewServer(func(id uint32) Receiver {
			return &message{id: id, whole: func(m *message) { s.Send(m.id, m.body) }}
		})
	}
	client, server := NewClient(), echo()
	_ = client.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	for _, body := range []string{"", "body", "more"} {
		client.Recurring(":path", "/")
		client.Send(client.Open(new(message)), []byte(body))
	}
	_, _ = client.framer.WriteWindowUpdate(3, 9), client.Ping()
	client.Reset(5, http2.ErrCodeCancel)
	asked := client.Output()
	_ = server.Receive(asked)
	server.GoAway()
	f.Add(asked[len(http2.ClientPreface):], uint8(4))
	f.Add(server.Output(), uint8(200))
	f.Fuzz(func(t *testing.T, input []byte, piece uint8) {
		client, server := NewClient(), echo()
		_, _ = client.Output(), server.Receive([]byte(http2.ClientPreface))
		for range 3 {
			client.Send(client.Open(new(message)), nil)
		}
		for _, s := range []*Session{client, server} {
			for p := range slices.Chunk(input, int(piece)+1) {
				if s.Receive(p) != nil {
					break
				}
			}
			s.ResetBlocked(time.Now().Add(time.Hour))
			for out := bytes.NewReader(s.Output()); out.Len() > 0; {
				if _, err := http2.NewFramer(nil, out).ReadFrame(); err != nil {
					t.Fatal(err)
				}
			}
			s.Close()
			if s.Streams()+s.Unsent()+len(s.streams.lapped) != 0 {
				t.Fatalf("it keeps %d streams and %d bytes", s.Streams(), s.Unsent())
			}
		}
	})
}

// resets returns the codes of those that the server has sent since the last call.
func (c *bare) resets() (codes []http2.ErrCode) {
	c.t.Helper()
	c.flush()
	for output := http2.NewFramer(nil, bytes.NewReader(c.server.Output())); ; {
		frame, err := output.ReadFrame()
		if err != nil {
			return codes
		}
		if reset, ok := frame.(*http2.RSTStreamFrame); ok {
			codes = append(codes, reset.ErrCode)
		}
	}
}

func TestFramesThatCrossAResetOrAGoAwayAreDiscarded(t *testing.T) {
	c := newBare(t)
	c.server.maxStreams = 1
	open := func(id uint32) { _ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true}) }
	expect := func(what string, id uint32, want ...http2.ErrCode) {
		t.Helper()
		_, _ = c.WriteData(id, false, []byte("a")), c.WriteData(id, true, []byte("b"))
		if got := c.resets(); !slices.Equal(got, want) {
			t.Errorf("two DATA frames of %s got the resets %v, want %v", what, got, want)
		}
	}
	open(1)
	open(3)
	expect("a refused stream", 3, http2.ErrCodeRefusedStream)
	c.server.Reset(1, http2.ErrCodeCancel)
	expect("a cancelled stream", 1, http2.ErrCodeCancel)
	open(5)
	_ = c.WriteRSTStream(5, http2.ErrCodeCancel)
	expect("a stream that the client itself has reset", 5, http2.ErrCodeStreamClosed)
	c.server.GoAway()
	open(7)
	expect("a stream past the last", 7)
}

func TestAnInitialWindowMayNotOverflowAnOpenStreams(t *testing.T) {
	c := newBare(t)
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true})
	_ = c.WriteWindowUpdate(1, math.MaxInt32-firstWindow-1)
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: firstWindow + 1})
	c.flush()
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: firstWindow + 2})
	if err, ok := errors.AsType[*Error](c.server.Receive(c.out.Bytes())); !ok || err.Code != http2.ErrCodeFlowControl {
		t.Errorf("got %v, want an error of flow control", err)
	}
}
