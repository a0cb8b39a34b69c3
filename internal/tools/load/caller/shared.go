package caller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

// gatherFor is how long a request waits for others to share its write.
const gatherFor = 100 * time.Microsecond

var errNoAnswer = errors.New("the stream or its connection ended with no answer")

// Shared is an HTTP/2 connection, dialled when needed, whose calls wait for their
// answer. Those of many goroutines share its reads and writes.
type Shared struct {
	to      *Endpoint
	timeout time.Duration
	running sync.WaitGroup

	mu sync.Mutex
	// open is nil unless there is a connection. output tells its writer of something to write.
	open   *Multiplex
	output chan struct{}
	// dialErr is why a dial failed at dialEnded. It speaks for the calls that waited for that one too.
	dialErr   error
	dialEnded time.Time
}

// Shared returns a connection that is given up once it has been silent for timeout.
func (e *Endpoint) Shared(timeout time.Duration) *Shared { return &Shared{to: e, timeout: timeout} }

// waiter is a call on a Shared.
type waiter struct {
	Call
	got      Response
	answered chan bool
}

var waiters = sync.Pool{New: func() any { return &waiter{answered: make(chan bool, 1)} }}

func (w *waiter) Answered(r *Response) {
	w.got, *r = *r, w.got
	w.answered <- true
}

func (w *waiter) Failed(bool) { w.answered <- false }

// Entries is Conn.Entries, but lends the answer to use.
func (s *Shared) Entries(ctx context.Context, account history.Account, limit int, before uint64, use func(*Response)) error {
	w := waiters.Get().(*waiter)
	defer waiters.Put(w)
	w.Caller = w
	if err := s.ask(ctx, w, account, limit, before); err != nil {
		return err
	}
	if !<-w.answered {
		return errNoAnswer
	}
	use(&w.got)
	return nil
}

func (s *Shared) ask(ctx context.Context, w *waiter, account history.Account, limit int, before uint64) error {
	began := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if began.Before(s.dialEnded) {
		return s.dialErr
	}
	if s.open == nil {
		m, err := s.to.dialHTTP2(ctx, nil)
		if err != nil {
			s.dialErr, s.dialEnded = fmt.Errorf("cannot connect: %w", err), time.Now()
			return s.dialErr
		}
		output := make(chan struct{}, 1)
		s.open, s.output = m, output
		s.running.Go(func() { s.read(m, output) })
		s.running.Go(func() { s.write(m, output) })
	}
	m := s.open
	if !m.CanSend() {
		return errors.New("the connection takes no more streams")
	}
	m.scratch = m.to.appendEntriesPath(m.scratch[:0], account, limit, before)
	m.begin(&w.Call, "GET", m.scratch)
	m.session.Send(w.id, nil)
	signal(s.output)
	return nil
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *Shared) write(m *Multiplex, output <-chan struct{}) {
	var buf []byte
	for range output {
		time.Sleep(gatherFor)
		s.mu.Lock()
		buf = append(buf[:0], m.session.Output()...)
		s.mu.Unlock()
		if len(buf) > 0 {
			_, _ = m.conn.Write(buf) // The reader meets any error too.
		}
	}
}

func (s *Shared) read(m *Multiplex, output chan<- struct{}) {
	buf := make([]byte, 64<<10)
	for err := error(nil); err == nil; signal(output) {
		_ = m.conn.SetDeadline(time.Now().Add(s.timeout))
		n, readErr := m.conn.Read(buf)
		s.mu.Lock()
		err = errors.Join(readErr, m.session.Receive(buf[:n]))
		s.mu.Unlock()
	}
	_ = m.socket.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = nil
	close(output)
	m.Abandon()
}

// Close drops the connection, once no call is in progress. The next one dials again.
func (s *Shared) Close() {
	s.mu.Lock()
	if s.open != nil {
		_ = s.open.socket.Close()
	}
	s.mu.Unlock()
	s.running.Wait()
}
