package sim

import (
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

func (m watchedMachine) Fire(tx kv.Tx, at replica.Stamp, due time.Duration, name []byte) error {
	m.at.history.write(m.at, at.Mark, 0)
	m.at.store.w.count("timers fired")
	return any(m.Machine).(cellgate.TimedMachine).Fire(tx, at, due, name)
}

func (m watchedMachine) QueryAt(state kv.Reader, age time.Duration, tagged []byte) ([]byte, error) {
	timed, ok := any(m.Machine).(cellgate.TimedMachine)
	if !ok {
		return m.Query(state, tagged)
	}
	a, body := m.at.history.untag(tagged)
	result, err := timed.QueryAt(state, age, body)
	if err == nil {
		m.at.history.read(m.at, a)
	}
	return result, err
}
