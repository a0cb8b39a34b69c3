package store

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

func TestARequestThatWasCheckedByOldTokensReachesNoCell(t *testing.T) {
	s := runningStore(t, 2)
	old := s.node.Config()
	next, err := config.Init(configtest.Spec(1, 1), old.KeyDir, config.Changes{RotateTokens: []config.TokenKind{config.WalletToken}})
	if err := errors.Join(err, s.node.Reload(), s.node.Join(7), s.node.Advance(version.V3)); err != nil {
		t.Fatal(err)
	}
	n, err := node.Start(t.Context(), s.node.ConfigPath(), "a-gateway-1", cell.RoleGateway, node.Options{Log: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	gateway, replies := wire.New(n), make(chan *msg.Reply, 64)
	defer gateway.Close()
	err = gateway.Serve(func(_ msg.Addr, batch []msg.Message) {
		for _, m := range batch {
			if r, ok := m.(*msg.Reply); ok && r.Status != msg.Queued {
				replies <- r
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	// The store has no record, so a request that reaches its cell finds that behind.
	for tag, want := range map[cell.RosterTag]msg.Status{old.Tag(): msg.Unavailable, next.Tag(): msg.Behind} {
		gateway.Send(msg.To(s.node.Self.ID), &msg.Request{ID: 1, Epoch: 5, Write: true, Timeout: time.Minute, Roster: tag})
		select {
		case r := <-replies:
			if r.Status != want {
				t.Errorf("a request checked by revision %d got the status %d, want %d", tag.Revision(), r.Status, want)
			}
		case <-time.After(30 * time.Second):
			t.Fatal("no reply")
		}
	}
}
