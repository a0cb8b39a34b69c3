// Command runaway is an application with ordinary bugs that Go cannot stop. Its tests check that each stays in its cell.
package main

import (
	"bytes"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/appkit"
	"github.com/ferrowise/cellgate/cli"
	"github.com/ferrowise/cellgate/kv"
)

// switchVariable names a file that stands for a deploy. It holds "mended", or "open ID" for a bug in the opening of that id's cell.
const switchVariable = "RUNAWAY_SWITCH"

func deployed() string {
	text, _ := os.ReadFile(os.Getenv(switchVariable)) // There may be none.
	return string(text)
}

// order is every operation's input.
type order struct {
	Bug string `json:"bug"`
	// To is whom a message is for.
	To     string    `json:"to"`
	Parsed parsedBug `json:"parsed"`
}

// parsedBug strikes in the gateway.
type parsedBug string

func (p *parsedBug) UnmarshalText(text []byte) error {
	strike(string(text), nil)
	return nil
}

var (
	step, tooMany int64 = 0, 1 << 46
	hoard         [][]byte
)

func instalments(left int64) int64 {
	if left <= 0 {
		return 0
	}
	return 1 + instalments(left-step)
}

func strike(bug string, tx *appkit.Tx) {
	if bug == "" || deployed() == "mended" {
		return
	}
	switch bug {
	case "loop":
		for left := int64(1); left > 0; left -= step {
			continue
		}
	case "sleep":
		for left := int64(1); left > 0; left -= step {
			time.Sleep(time.Millisecond)
		}
	case "reread":
		for !tx.Get("absent", new(int)) {
			continue
		}
	case "recurse":
		instalments(1)
	case "allocate":
		for {
			hoard = append(hoard, []byte(strings.Repeat("x", 1<<20)))
		}
	case "huge":
		hoard = append(hoard, make([]byte, tooMany))
	case "exit":
		os.Exit(1)
	case "crowd": // This is no bug, but the store's crash report then takes seconds, as freeing gigabytes does.
		for range 20_000 {
			go time.Sleep(time.Hour)
		}
	case "slow": // This is no bug, but a fault is likely to find it at work.
		for range 20 {
			time.Sleep(time.Millisecond)
		}
	}
}

func add(tx *appkit.Tx, in order) (count int, _ error) {
	strike(in.Bug, tx)
	tx.Get("count", &count)
	tx.Put("count", count+1)
	return count + 1, nil
}

func show(tx *appkit.Tx) (count int, _ error) {
	tx.Get("count", &count)
	return count, nil
}

func main() {
	if os.Getenv(walletVariable) != "" {
		cli.Main(buggyWallet())
		return
	}
	debug.SetMaxStack(32 << 20) // It would overflow before any watchdog woke.
	app := appkit.New("runaway",
		appkit.Write("add", "/v1/c/{id}/add", add),
		appkit.Write("send", "/v1/c/{id}/send", func(tx *appkit.Tx, in order) (bool, error) { tx.Send("arrive", in.To, in); return true, nil }),
		appkit.Write("later", "/v1/c/{id}/later", func(tx *appkit.Tx, in order) (bool, error) {
			tx.SetTimer("t", time.Millisecond, "arrive", in)
			return true, nil
		}),
		appkit.Read("show", "/v1/c/{id}", show),
		appkit.Read("think", "/v1/c/{id}/think/{bug}", func(tx *appkit.Tx) (int, error) { strike(tx.Path("bug"), tx); return show(tx) }),
		appkit.Receive("arrive", func(tx *appkit.Tx, in order) error { _, err := add(tx, in); return err }))
	for i, e := range app.Endpoints {
		app.Endpoints[i].Render = func(buf []byte, r cellgate.Reply) (cellgate.Response, error) {
			if bytes.Contains(r.Command, []byte("unrenderable")) {
				strike("loop", nil)
			}
			return e.Render(buf, r)
		}
	}
	open := app.Open
	app.Open = func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		if of, bad := strings.CutPrefix(deployed(), "open "); bad && cellgate.CellOf(of) == id {
			strike("loop", nil)
		}
		return open(id, state)
	}
	cli.Main(app)
}
