package event

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// ErrLater is for a Getter to say that it is fetching a row. Read then only asks for the rows that it will need too.
var ErrLater = errors.New("the row is being fetched")

// lookAhead is how many rows a page asks for after the first that is being fetched.
const lookAhead = 64

// lackingBytes is what a row that is lacking counts for in a page. The standby must check each.
const lackingBytes = usualPageBytes / 64

// reader makes one page.
type reader struct {
	state  Getter
	schema kv.Schema
	term   Term
	head   head
	// branches ends with that of the term, though nothing may have been written in it.
	branches branches
	limit    int
	page     Page
	bytes    int
	// waiting counts the rows that have been asked for since the first ErrLater.
	waiting int
	key     []byte
	// listed is reused for each row's events.
	listed []Event
}

// Read answers a query from a state, whose values must last. With ErrLater, the page has the events before that row, if any.
func Read(state Getter, schema kv.Schema, term Term, q Query) (Page, error) {
	r := reader{state: state, schema: schema, term: term, limit: q.Limit, page: Page{Next: q.After, Verdict: More}}
	err := r.read()
	if err == nil && r.waiting > 0 {
		err = ErrLater
	}
	return r.page, err
}

func (r *reader) read() error {
	e, at := r.schema.Events, &r.page.Next
	begun, err := get(r.state, []byte{e.Progress}, r.head.code)
	if err == nil && r.head.branch != 0 {
		_, err = get(r.state, []byte{e.Progress, branched}, r.branches.code)
	}
	if err != nil {
		return err
	}
	if r.head.branch != r.term.Branch {
		r.branches = append(r.branches, branch{r.term.Branch, r.head.rows, r.head.sum, r.term.Forced})
	}
	switch at.Stage {
	case Now:
		*at = r.positionAt(r.head.rows, r.head.sum)
	case Since:
		err = r.seek(at.Row)
	case Start, Earlier:
		return r.readEarlier(begun)
	case Newer:
	default:
		r.withdraw(Position{Stage: Start})
	}
	if err != nil || at.Stage != Newer {
		return err
	}
	return r.readNewer(*at)
}

func (r *reader) full() bool {
	room := max(r.limit, UsualPageEvents) * (usualPageBytes / UsualPageEvents)
	return len(r.page.Events)+r.waiting >= r.limit || r.bytes >= room || r.waiting >= lookAhead
}

func (r *reader) withdraw(to Position) { r.page = Page{Next: to, Verdict: Withdrawn} }

// positionAt returns the end of a row of the newer index.
func (r *reader) positionAt(row uint64, sum uint32) Position {
	p := Position{Stage: Newer, Row: row, Sum: sum}
	for _, b := range r.branches {
		if b.rows < row || b.forced { // A force may have revived any row before it.
			p.Branch = b.name
		}
	}
	return p
}

// parting returns the last position that a withdrawn one's history is known to share with the cell's.
// Only a shared row of the newer index shows that they share the earlier rows.
func (r *reader) parting(p Position) Position {
	next := slices.IndexFunc(r.branches, func(b branch) bool { return b.name == p.Branch }) + 1
	if next == 0 && p.Branch != 0 || next == len(r.branches) {
		return Position{Stage: Start}
	}
	b := r.branches[next]
	if b.forced || b.rows >= p.Row || b.rows == 0 {
		return Position{Stage: Start}
	}
	return r.positionAt(b.rows, b.sum)
}

func (r *reader) need(key []byte) ([]byte, error) {
	value, err := r.state.Get(key)
	if err == nil && value == nil {
		return nil, fmt.Errorf("the event or index row %q: %w", key, record.ErrMissing)
	}
	return value, err
}

func (r *reader) newerRow(number uint64) (indexRow, error) {
	r.key = indexKey(r.key, r.schema.Events, newer, number)
	value, err := r.need(r.key)
	if err != nil {
		return indexRow{}, err
	}
	return parseIndexRow(value, number)
}

// seek moves to the end of the last dated row from before a time. It goes back in doubling strides, as that is nearly always recent.
func (r *reader) seek(unixSecond uint64) error {
	before, after := uint64(0), r.head.rows/datedEvery+1
	var sum uint32
	for stride := uint64(1); after-before > 1; stride *= 2 {
		middle := (before + after) / 2
		if before == 0 && stride < after {
			middle = after - stride
		}
		row, err := r.newerRow(middle * datedEvery)
		if err != nil {
			return err
		} else if uint64(row.unixSecond) < unixSecond {
			before, sum = middle, row.sum
		} else {
			after = middle
		}
	}
	r.page.Next = r.positionAt(before*datedEvery, sum)
	return nil
}

func (r *reader) readNewer(at Position) error {
	if at.Row > r.head.rows {
		r.page = Page{Next: r.parting(at), Verdict: Ahead}
		return nil
	}
	row := indexRow{sum: r.head.sum}
	if at.Row == 0 {
		row.sum = 0
	} else if at.Row < r.head.rows || at.Left > 0 {
		var err error
		row, err = r.newerRow(at.Row)
		if errors.Is(err, ErrLater) && at.Left == 0 && r.nextRowFollows(at) {
			row.sum = at.Sum
		} else if err != nil {
			return err
		}
	}
	if row.sum != at.Sum {
		r.withdraw(r.parting(at))
		return nil
	}
	err := r.give(row.events, at, true, false)
	for err == nil && at.Row < r.head.rows && !r.full() {
		row, err = r.newerRow(at.Row + 1)
		at = r.positionAt(at.Row+1, row.sum)
		if err == nil {
			err = r.give(row.events, at, false, false)
		} else if errors.Is(err, ErrLater) {
			r.waiting, err = r.waiting+1, nil
		}
	}
	if next := r.page.Next; r.page.Verdict == More && r.waiting == 0 && (r.head.rows == 0 || next.Stage == Newer && next.Row == r.head.rows && next.Left == 0) {
		r.page.Verdict = End
	}
	return err
}

// nextRowFollows reports whether the row after a position is at hand, and has a sum that was made from the position's.
// So a reader that has had all of a quiet cell's events needs no cold row to get its next.
func (r *reader) nextRowFollows(at Position) bool {
	next, err := r.newerRow(at.Row + 1)
	if err != nil {
		return false
	}
	var hash uint64
	malformed := next.events.Each(func(key, value []byte) {
		if err == nil && r.schema.IsAppendOnly(key[0]) {
			value, err = r.need(key)
		}
		hash = hashOn(hash, key, value)
	})
	return err == nil && malformed == nil && mix(at.Sum, hash) == next.sum
}

func (r *reader) readEarlier(begun bool) error {
	e, at := r.schema.Events, r.page.Next
	var s sweep
	if _, err := get(r.state, []byte{e.Progress, earlier}, s.code); err != nil {
		return err
	}
	switch {
	case at.Stage == Earlier && !r.head.swept:
		r.page = Page{Next: Position{Stage: Start}, Verdict: Ahead}
		return nil
	case at.Stage == Earlier && (at.Sum != s.sum || at.Row > s.rows || at.Row == 0):
		r.withdraw(Position{Stage: Start})
		return nil
	case !begun && r.term.WasEmpty:
		r.page.Verdict = End
		return nil
	case !r.head.swept:
		r.page.Verdict = Sweeping
		return nil
	}
	if at.Stage == Start {
		at = Position{Stage: Earlier, Sum: s.sum}
	}
	for begins := at.Left == 0; !r.full() && r.page.Verdict == More; begins = true {
		if begins && at.Row == s.rows {
			// The position stays here until there is a newer event, or nothing in it would show a loss of these.
			return r.readNewer(r.positionAt(0, 0))
		} else if begins {
			at.Row++
		}
		number := at.Row
		if e.NewestFirst {
			number = s.rows + 1 - at.Row
		}
		r.key = indexKey(r.key, e, earlier, number)
		events, err := r.need(r.key)
		if err == nil {
			err = r.give(events, at, !begins, e.NewestFirst)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// give adds the events of the row at a position, until the page is full. With resumes, it gives only the last at.Left.
func (r *reader) give(events kv.Changes, at Position, resumes, backwards bool) error {
	listed := r.listed[:0]
	if events.Each(func(key, value []byte) { listed = append(listed, Event{Key: key, Value: value}) }) != nil {
		return fmt.Errorf("a row of the index of events: %w", record.ErrMalformed)
	}
	r.listed = listed
	if backwards {
		slices.Reverse(listed)
	}
	if resumes && int(at.Left) > len(listed) {
		r.withdraw(Position{Stage: Start})
		return nil
	} else if resumes {
		listed = listed[len(listed)-int(at.Left):]
	}
	for i := 0; i < len(listed) && !r.full(); i++ {
		e := listed[i]
		var err error
		if r.schema.IsAppendOnly(e.Key[0]) {
			e.Value, err = r.need(e.Key)
		}
		lacking := errors.Is(err, kv.ErrMissing)
		if lacking {
			_, err = r.need([]byte{r.schema.Events.Progress, accepted})
			if errors.Is(err, kv.ErrMissing) {
				err = fmt.Errorf("the event %q: %w", e.Key, record.ErrMissing)
			}
		}
		switch {
		case err != nil && !errors.Is(err, ErrLater):
			return err
		case err != nil || r.waiting > 0:
			r.waiting++
		case lacking: // It is lost to its table and the export too.
			at.Left = uint32(len(listed) - 1 - i)
			r.page.Next, r.bytes = at, r.bytes+lackingBytes
		default:
			at.Left = uint32(len(listed) - 1 - i)
			e.After, r.page.Next = at, at
			r.page.Events, r.bytes = append(r.page.Events, e), r.bytes+len(e.Key)+len(e.Value)
		}
	}
	return nil
}
