package controller

import (
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	maxOrderBytes = 64 << 10
	relayTimeout  = 2 * time.Second
)

// relay passes the orders of `cellgate verify` and `restore` to stores, which serve no admin API
// and take such orders only from a member. It has a channel for each relayCall.
type relay struct{ waiting sync.Map }

type relayCall struct {
	store cell.NodeID
	id    uint64
}

func (r *relay) hear(from cell.NodeID, id uint64, body []byte) {
	if answer, ok := r.waiting.LoadAndDelete(relayCall{from, id}); ok {
		answer.(chan []byte) <- body
	}
}

func (c *controller) postVerify(w http.ResponseWriter, r *http.Request) error {
	order, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxOrderBytes))
	if err != nil {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the body is not an order: "+err.Error())
	}
	report, err := c.askStore(r, relayTimeout, func(id uint64) msg.Message { return &msg.Verify{ID: id, Order: order} })
	if err == nil {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(report) // The caller may have gone.
	}
	return err
}

// askStore sends a message to the store that a request's path names, and waits for the answer with its id.
func (c *controller) askStore(r *http.Request, timeout time.Duration, message func(id uint64) msg.Message) ([]byte, error) {
	store, ok := c.node.Config().Topology().Named(r.PathValue("store"))
	if !ok || store.ID.Role() != cell.RoleStore {
		return nil, problem(http.StatusBadRequest, admin.CodeInvalid, "the cluster has no such store")
	}
	call, answer := relayCall{store.ID, rand.Uint64()}, make(chan []byte, 1)
	c.relay.waiting.Store(call, answer)
	defer c.relay.waiting.Delete(call)
	c.net.Send(msg.To(store.ID), message(call.id))
	select {
	case body := <-answer:
		return body, nil
	case <-time.After(timeout):
		return nil, problem(http.StatusGatewayTimeout, admin.CodeUnknown, "the store does not answer "+c.node.Self.Name)
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}
