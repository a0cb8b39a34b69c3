// Package relay passes the wallet's events on to a webhook or to Kafka, at least once and each account's in order.
package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/sys/filelock"
	"github.com/ferrowise/cellgate/internal/sys/textfile"
)

// Message is an event on its way.
type Message struct {
	// ID is the same each time that it is sent, and Key is its account.
	ID, Key string
	JSON    []byte
}

// Sink is where events go.
type Sink interface {
	// Deliver returns nil once all have been taken, those with one Key in order. It waits out any fault that may pass.
	Deliver(ctx context.Context, messages []Message) error
}

// Relay is one run.
type Relay struct {
	Client *client.Client
	// Query's After is used only if there is no CursorFile yet.
	Query      client.EventQuery
	CursorFile string
	Sink       Sink
	Log        *slog.Logger

	behind []int
}

// Run goes on until ctx ends, and then returns nil. The file has a cursor only once all before that has been delivered.
func (r *Relay) Run(ctx context.Context) error {
	lock, err := filelock.Try(r.CursorFile+".lock", os.O_CREATE)
	if err != nil {
		return fmt.Errorf("lock %s: %w", r.CursorFile, err)
	}
	defer lock.Close()
	if err := r.readCursor(); err != nil {
		return err
	}
	// A page comes every second, even an empty one.
	silence := time.AfterFunc(complainEvery, func() { r.Log.Warn("no gateway gives events, and the relay goes on asking") })
	defer silence.Stop()
	err = client.ConsumeEvents(ctx, r.Client, r.Query, func(page client.EventPage[json.RawMessage]) error {
		silence.Stop()
		defer silence.Reset(complainEvery)
		return r.pass(ctx, page)
	})
	if ctx.Err() != nil {
		return nil //nolint:nilerr // A signal is how a relay ends.
	}
	if w, withdrawn := client.WithdrawalOf(err); withdrawn {
		next := r.CursorFile + ".withdrawn"
		return errors.Join(fmt.Errorf("a force or a restore has lost events of the cells %v that were already sent: put that right with their receiver, "+
			"move %s to %s, and run this again to send what those cells now have", w.Cells, next, r.CursorFile), writeCursor(next, w.Cursor))
	}
	return err
}

func (r *Relay) readCursor() error {
	text, err := textfile.Read(r.CursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	cursor := strings.TrimSpace(string(text))
	if _, err := event.ParseCursor(cursor); err != nil {
		return fmt.Errorf("%s does not hold a cursor: put back a copy, or remove it to begin again from --after", r.CursorFile)
	}
	r.Query.After = client.Cursor(cursor)
	return nil
}

func writeCursor(path string, cursor client.Cursor) error {
	return atomicfile.Write(path, []byte(cursor+"\n"), 0o644)
}

func (r *Relay) pass(ctx context.Context, page client.EventPage[json.RawMessage]) error {
	if !slices.Equal(page.Behind, r.behind) {
		r.Log.Warn("the cells that cannot be read have changed", "behind", page.Behind)
		r.behind = page.Behind
	}
	if page.Cursor == r.Query.After {
		return nil
	}
	messages := make([]Message, len(page.Events))
	for i, text := range page.Events {
		sum := sha256.Sum256(text) // No two of the wallet's events are equal.
		messages[i] = Message{ID: "evt_" + hex.EncodeToString(sum[:16]), Key: firstValue(text), JSON: text}
	}
	if err := r.Sink.Deliver(ctx, messages); err != nil {
		return err
	}
	r.Query.After = page.Cursor
	return writeCursor(r.CursorFile, page.Cursor)
}

// firstValue returns that of an object's first member.
func firstValue(object []byte) string {
	d := jsontext.NewDecoder(bytes.NewBuffer(object))
	var token jsontext.Token
	for range 3 { // The brace, the name and the value.
		token, _ = d.ReadToken() // The client has found it to be JSON.
	}
	return token.String()
}
