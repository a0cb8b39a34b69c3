package gateway

import (
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestAKeyMeansTheSameInAHeaderAndInAPath(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.do(t, deposit, `{"amount":1000}`, key).is(200)
	const transfer = "POST /v1/accounts/ada/transfers"
	for i, shape := range []string{"%s  ", " %s", "\t%s \t", "%s x", "%s\u00a0", "\u3000%s", "%s+%%20", `"%s"`, "%s/..", "%s" + strings.Repeat(" ", 128)} {
		paid, late := fmt.Sprintf(shape, fmt.Sprint("paid", i)), fmt.Sprintf(shape, fmt.Sprint("late", i))
		r.do(t, transfer, `{"to":"bob","amount":5}`, "Idempotency-Key: "+paid).is(200)
		path := url.PathEscape(paid)
		r.do(t, "GET /v1/accounts/ada/transfers/"+path, "").is(200)
		r.do(t, "GET /v1/accounts/ada/keys/"+path, "").is(200, `"applied"`)
		r.do(t, "POST /v1/accounts/ada/keys/"+path+"/cancel", "", "Cellgate-Key: "+path).is(200, `"applied"`)

		r.do(t, "POST /v1/accounts/ada/keys/"+url.PathEscape(late)+"/cancel", "").is(200, `"cancelled"`)
		r.do(t, deposit, five, "Idempotency-Key: "+late).is(422, "key_cancelled")
	}
	r.do(t, deposit, five, "Idempotency-Key:   ").is(400)
	r.do(t, "POST /v1/accounts/ada/keys/%20%20/cancel", "").is(400)
}

func TestAKeyThatAClientMayHaveGarbledIsOnlyEverARepeat(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	const garbled, meant = "Idempotency-Key: S?ren", "Cellgate-Idempotency-Key: S%3Fren"
	r.do(t, deposit, five, garbled).is(400, "must not have a ?")
	r.do(t, deposit, five, garbled, "Cellgate-Idempotency-Key: S%C3%B8ren").is(400, "may have changed")
	r.do(t, "GET /v1/accounts/ada/keys/S%3Fren", "").is(404)

	r.do(t, deposit, five, garbled, meant).is(200).has(headerReplayed, "")
	r.do(t, deposit, five, garbled).is(200, `"balance":5`).has(headerReplayed, "true")
	r.do(t, deposit, `{"amount":6}`, garbled).is(400)
	r.do(t, "GET /v1/accounts/ada/keys/S%3Fren", "").is(200, `"applied"`)
	r.do(t, "POST /v1/accounts/ada/keys/S%3Fren/cancel", "", garbled).is(200, `"applied"`)

	r.do(t, "POST /v1/accounts/ada/withdrawals", `{"amount":6}`, "Idempotency-Key: why?", "Cellgate-Idempotency-Key: why%3F").is(422, "insufficient_funds")
	r.do(t, "POST /v1/accounts/ada/withdrawals", `{"amount":6}`, "Idempotency-Key: why?").is(422, "insufficient_funds")
	r.do(t, "POST /v1/accounts/ada/keys/late%3F/cancel", "").is(200, `"cancelled"`)
	r.do(t, deposit, five, "Idempotency-Key: late?").is(400)
	r.do(t, "GET /v1/accounts/ada", "").is(200, `"balance":5`)
}

func TestAnIDMeansTheSameInAPathAndInABody(t *testing.T) {
	r := newRig(t, Options{})
	for _, id := range []string{"ada", " ada", "ada ", "a+b", "a b", "a%20b", "a/b", "..", "é", "e\u0301"} {
		body := fmt.Sprintf(`{"accounts":[{"id":%q,"balance":7}]}`, id)
		r.do(t, "POST /v1/admin/import", body, "Authorization: Bearer "+r.admin).is(200, `"opened":1`)
		r.do(t, "PUT /v1/accounts/"+url.PathEscape(id), "", "Cellgate-Account: "+url.PathEscape(id)).is(200, `"balance":7`)
	}
}

func TestAResentImportSaysWhatItOpened(t *testing.T) {
	r := newRig(t, Options{})
	var replies atomic.Int64
	r.spoil(func(m *msg.Reply) bool {
		if m.Status == msg.Done && replies.Add(1) == 1 {
			m.Status = msg.Unknown
		}
		return true
	})
	body, admin := `{"accounts":[{"id":"ada","balance":7}]}`, "Authorization: Bearer "+r.admin
	r.do(t, "POST /v1/admin/import", body, admin).is(200, `"opened":1,"existing":0`)
	r.do(t, "POST /v1/admin/import", body, admin).is(200, `"opened":0,"existing":1`)
}
