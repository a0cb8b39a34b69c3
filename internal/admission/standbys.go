package admission

import "time"

// Standbys counts some homes by how soon their standbys answer.
//
// A full store hears late from all of them. If one in promptShare is prompt, the late ones have troubles of their
// own. What waits for those must then not count in the gate, or it would fill that and stop every other cell.
type Standbys struct{ all, prompt int }

const promptShare = 3

// A standby is late from lateStandby, and prompt within half of that.
const lateStandby = 400 * time.Millisecond

// Note counts a standby that is taking so long, and reports whether it is late.
func (s *Standbys) Note(wait time.Duration) (late bool) {
	s.all++
	if wait < lateStandby/2 {
		s.prompt++
	}
	return wait > lateStandby
}

// update replaces one queue's part of the counts, and reports whether enough are prompt to blame the others.
func (s *Standbys) update(had, has Standbys) bool {
	s.all, s.prompt = s.all+has.all-had.all, s.prompt+has.prompt-had.prompt
	return s.prompt > 0 && s.prompt*promptShare >= s.all
}

// BlamesStandbys reports whether Unanswered is to leave out the requests that wait for a late standby.
func (q *Queue) BlamesStandbys() bool { return q.blamesStandbys }
