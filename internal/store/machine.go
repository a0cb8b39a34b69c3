package store

import (
	"errors"
	"log/slog"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/replica"
	"github.com/ferrowise/cellgate/kv"
)

// machine is the application in a cell, with a word to the operator about a read that it
// cannot answer. Such a read changes nothing, so nothing else would show it.
type machine struct {
	cellgate.Machine
	id  cell.ID
	log *slog.Logger
	// told keeps it to one line for each tenure, since the caller will retry.
	told bool
}

func openMachine(app cellgate.App, id cell.ID, state kv.Reader, log *slog.Logger) (replica.Machine, error) {
	m, err := app.Open(id, state)
	if err != nil {
		return nil, err
	}
	return &machine{Machine: m, id: id, log: log}, nil
}

func (m *machine) Query(state kv.Reader, query []byte) ([]byte, error) {
	result, err := m.Machine.Query(state, query)
	if errors.Is(err, replica.ErrMachine) && !m.told {
		m.told = true
		m.log.Error("refusing reads of a record that cannot be used", "cell", m.id, "cause", err)
	}
	return result, err
}
