package gateway

import (
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet/service"
)

// newWaitingRig serves a write whose answer is always provisional. Its parameters give the command's Await and Scope.
func newWaitingRig(t *testing.T) *rig {
	app := service.App
	app.Endpoints = []cellgate.Endpoint{{
		Name: "wait", Method: "POST", Path: "/wait", Kind: cellgate.Write, Scopes: []string{"pay"},
		Parse: func(r cellgate.Request) cellgate.Command {
			scope, _ := r.Query("scope")
			c := cellgate.Command{Body: []byte("command"), Scope: string(scope)}
			if _, present := r.Query("await"); present {
				c.Await = []byte("query")
			}
			return c
		},
		Render: func(buf []byte, r cellgate.Reply) (cellgate.Response, error) {
			return cellgate.Response{Body: append(buf, r.Result...), Provisional: true, Headers: []cellgate.Header{{Name: "Awaited", Value: "<" + string(r.Awaited) + ">"}}}, nil
		},
	}}
	return newRigFor(t, app, Options{}, nil)
}

// answerWith has the home give the command a result, and give the query after it a status and a result.
func (r *rig) answerWith(status msg.Status, result string) {
	first := true
	r.spoil(func(m *msg.Reply) bool {
		if m.Status, m.Body = status, []byte(result); first {
			m.Status, m.Body, first = msg.Done, []byte("1"), false
		}
		return true
	})
}

func TestAProvisionalAnswerWaitsAndThenGivesTheCommandsResultWhateverHappens(t *testing.T) {
	long.Test(t)
	r := newWaitingRig(t)
	r.answerWith(msg.Done, "settled")
	r.do(t, "POST /wait", "").is(200, "1").has("Awaited", "<>")
	r.answerWith(msg.Done, "settled")
	r.do(t, "POST /wait?await", "").is(200, "1").has("Awaited", "<settled>").has("Cellgate-Epoch", "5")
	for _, status := range []msg.Status{msg.Overloaded, msg.Unavailable, msg.Unknown} {
		r.answerWith(status, "")
		r.do(t, "POST /wait?await", "", "Cellgate-Timeout-Ms: 200").is(200, "1").has("Awaited", "<>")
	}
	r.answerWith(msg.Awaiting, "")
	began := time.Now()
	r.do(t, "POST /wait?await", "", "Cellgate-Timeout-Ms: 700").is(200, "1").has("Awaited", "<>")
	if took := time.Since(began); took < 600*time.Millisecond {
		t.Errorf("it waited for %v", took)
	}
}

func TestAnApplicationsHeaderCannotSplitAnAnswerOrReplaceTheGateways(t *testing.T) {
	r := newWaitingRig(t)
	r.answerWith(msg.Done, "\r\nSet-Cookie: a")
	r.do(t, "POST /wait?await", "").is(504, "outcome_unknown").has("Set-Cookie", "")
	for _, name := range []string{"", "a b", "content-length", "Cache-Control", "Cellgate-Epoch"} {
		if checkHeaders([]cellgate.Header{{Name: name}}) == nil {
			t.Errorf("%q passes", name)
		}
	}
}

func TestACommandMayNeedAFurtherScope(t *testing.T) {
	r := newWaitingRig(t)
	cfg := r.config().Clone()
	for _, name := range []string{"pay", "manage", "pay-manage"} {
		cfg.NamedTokens = append(cfg.NamedTokens, config.NamedToken{
			Name: config.TokenKind(name), Scopes: strings.Split(name, "-"), Hashes: []config.Hash{sha256.Sum256([]byte(name))},
		})
	}
	r.live.Store(cfg)
	r.do(t, "POST /wait", "", "Authorization: Bearer pay").is(200)
	r.do(t, "POST /wait?scope=manage", "", "Authorization: Bearer pay").is(403, "the scope manage")
	r.do(t, "POST /wait?scope=manage", "", "Authorization: Bearer manage").is(403, "the scope pay")
	r.do(t, "POST /wait?scope=manage", "", "Authorization: Bearer pay-manage").is(200)
	r.do(t, "POST /wait?scope=manage", "").is(200)
}
