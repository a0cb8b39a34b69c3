package main

import (
	"bytes"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

// walletVariable, if it is set, makes this program the wallet, with a loop in each credit to an account whose id has "cursed".
const walletVariable = "RUNAWAY_WALLET"

func buggyWallet() cellgate.App {
	app := service.App
	app.WithRegions, app.Open = nil, func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		m, err := wallet.Open(id, state)
		return buggyMachine{m}, err
	}
	return app
}

type buggyMachine struct{ *wallet.Machine }

func (m buggyMachine) Receive(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, batch []byte) ([]byte, error) {
	return m.Machine.Receive(buggyTx{tx}, at, from, batch)
}

type buggyTx struct{ kv.Tx }

func (tx buggyTx) Get(key []byte) ([]byte, error) {
	if bytes.Contains(key, []byte("cursed")) {
		strike("loop", nil)
	}
	return tx.Tx.Get(key)
}

func (tx buggyTx) Screen(name []byte, refusable bool) kv.Screening {
	return kv.Screen(tx.Tx, name, refusable)
}
