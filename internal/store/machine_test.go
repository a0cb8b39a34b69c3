package store

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

// garbled has an unusable record under every key.
type garbled struct{ kv.Reader }

func (garbled) Get([]byte) ([]byte, error) { return []byte{0xff}, nil }

func TestARefusedReadIsLoggedOnce(t *testing.T) {
	var log strings.Builder
	read := wallet.Command{Op: wallet.OpAccount, Account: "ada"}
	m, err := openMachine(service.App, read.Cell(), kv.Memory{}, slog.New(slog.NewTextHandler(&log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := m.Query(kv.Memory{}, read.Encode(nil)); err != nil || log.Len() > 0 {
		t.Errorf("a good read gave %v, and logged %q", err, &log)
	}
	for range 2 {
		if _, err := m.Query(garbled{}, read.Encode(nil)); !errors.Is(err, replica.ErrMachine) {
			t.Errorf("a read of a bad record gave %v", err)
		}
	}
	if strings.Count(log.String(), "level=ERROR") != 1 {
		t.Errorf("logged %q, want one error", &log)
	}
}

// scribbler writes its command as a key.
type scribbler struct{ cellgate.Machine }

func (scribbler) Execute(tx kv.Tx, _ cellgate.Stamp, key []byte) ([]byte, error) {
	tx.Put(key, []byte("x"))
	return nil, nil
}

func TestAnApplicationCannotWriteReservedKeys(t *testing.T) {
	m := &machine{Machine: scribbler{}}
	for key, allowed := range map[string]bool{"": false, "\x00a": false, "\x01": false, "\x02": true} {
		state := kv.Memory{}
		if _, err := m.Execute(state, cellgate.Stamp{}, []byte(key)); errors.Is(err, cellgate.ErrMachine) == allowed || (len(state) > 0) != allowed {
			t.Errorf("key %q gave %v, and the state %q", key, err, state)
		}
	}
}

type meteredTx struct{ kv.Tx }

func (meteredTx) UsedBytes() int { return 7 }

func TestAnApplicationIsToldTheSizeOfItsEntry(t *testing.T) {
	if got := kv.UsedBytes(&checkedTx{Tx: meteredTx{}}); got != 7 {
		t.Errorf("it is told %d", got)
	}
}
