package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

func (m watchedMachine) Fire(tx kv.Tx, at replica.Stamp, due time.Duration, name []byte) error {
	m.at.history.write(m.at, at.Mark, 0)
	m.at.store.w.count("timers fired")
	return m.Machine.Fire(tx, at, due, name)
}
