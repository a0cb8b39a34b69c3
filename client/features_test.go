package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestsAsSent(t *testing.T) {
	c, s := scripted(t, "200")
	ctx := t.Context()
	sent := func(_ any, err error) string {
		if err != nil {
			return err.Error()
		}
		r := s.seen[len(s.seen)-1]
		body, _ := io.ReadAll(r.Body)
		return strings.Join(strings.Fields(r.Method+" "+strings.TrimPrefix(r.URL.RequestURI(), "/v1/accounts/")+" "+r.Header.Get("Idempotency-Key")+" "+string(body)), " ")
	}
	key, day := WithKey("k"), time.Date(2027, 1, 1, 3, 0, 0, 5, time.FixedZone("", 3*60*60))
	for _, pair := range [][2]string{
		{sent(c.Transfer(ctx, "ann", "bob", 5, key)), `POST ann/transfers k {"to":"bob","amount":5}`},
		{sent(c.Transfer(ctx, "ann", "bob", 5, key, WithFee("cat", 1), WithReference("<7>"))), `POST ann/transfers k {"to":"bob","amount":5,"reference":"<7>","fee":{"to":"cat","amount":1}}`},
		{sent(c.Transfer(ctx, "ann", "bob", 5, key, RefundOf(0))), `POST ann/transfers k {"to":"bob","amount":5,"refund_of":0}`},
		{sent(c.Withdraw(ctx, "ann", 5, key, Capturing("h"), WithOverride())), `POST ann/withdrawals k {"amount":5,"hold":"h","override":true}`},
		{sent(c.OpenIn(ctx, "ann", "KES")), `PUT ann {"currency":"KES"}`},
		{sent(c.SetStatus(ctx, "ann", AccountFrozen, key)), `POST ann/status k {"status":"frozen"}`},
		{sent(c.PlaceHold(ctx, "ann", 5, 1001*time.Millisecond, key)), `POST ann/holds k {"amount":5,"seconds":2}`},
		{sent(c.Holds(ctx, "ann")), `GET ann/holds`},
		{sent(c.Hold(ctx, "ann", "a/b")), `GET ann/holds/a%2Fb`},
		{sent(c.Release(ctx, "ann", "..")), `POST ann/holds/%2E%2E/release`},
		{sent(c.EntriesAfter(ctx, "ann", 0, 5)), `GET ann/entries?after=0&limit=5`},
		{sent(c.Statement(ctx, "ann", day, day.Add(time.Hour-5))), `GET ann/statement?from=2027-01-01T00%3A00%3A00.000000005Z&until=2027-01-01T01%3A00%3A00Z`},
	} {
		if pair[0] != pair[1] {
			t.Errorf("sent %s, want %s", pair[0], pair[1])
		}
	}
}

// An empty hold must not make a plain payment of a capture, and JSON would turn bad UTF-8 into another name.
func TestBadNameInAnOptionIsNotSent(t *testing.T) {
	c, s := scripted(t, "200")
	for _, option := range []Option{Capturing(""), WithReference("\xff"), WithFee("\xff", 1)} {
		_, err := c.Transfer(t.Context(), "ann", "bob", 5, option)
		checkMatches(t, err, ErrNotApplied, ErrInvalidRequest)
	}
	if len(s.seen) > 0 {
		t.Errorf("%d requests were sent", len(s.seen))
	}
}

func TestOnlyARecordedDeclineEndsADoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, code := range []Code{ErrAccountFrozen, ErrAccountClosed, ErrAccountNotEmpty, ErrHoldNotOpen, ErrOverCapture, ErrHoldLimit, ErrNotRefundable, ErrOverRefund} {
			c, _ := scripted(t, "reset", "422 "+string(code))
			_, err := c.Transfer(t.Context(), "ann", "bob", 5)
			checkMatches(t, err, ErrNotApplied, code)
		}
		c, _ := scripted(t, "reset", "404 hold_not_found")
		_, err := c.Withdraw(t.Context(), "ann", 5, Capturing("h"))
		checkMatches(t, err, ErrOutcomeUnknown)
	})
}

// settling is a script whose answers such as "200 pending" have the header Cellgate-Transfer.
type settling struct{ *script }

func (s settling) RoundTrip(r *http.Request) (*http.Response, error) {
	status, ok := strings.CutPrefix(s.answers[min(len(s.seen), len(s.answers)-1)], "200 ")
	response, err := s.script.RoundTrip(r)
	if ok && r.Header.Get("Cellgate-Wait") == "settled" {
		response.Header.Set("Cellgate-Transfer", status)
	}
	return response, err
}

func TestWaitNeverDisownsItsDebit(t *testing.T) {
	for answers, want := range map[string]Status{
		"200 completed":                    Completed,
		"200 pending, reset, 200 returned": Returned,
		"200 pending":                      Pending,
		"200 pending, 429 overloaded":      Pending,
		"200 pending, 401 unauthorized":    Pending,
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := settling{&script{answers: strings.Split(answers, ", ")}}, time.Now()
			debit, status, err := newClient(t, s, "http://a.test").TransferAndWait(t.Context(), "ann", "bob", 5)
			if err != nil || status != want || debit.Version != 7 || time.Since(began) > defaultRetryFor+time.Second {
				t.Errorf("%s gave %+v, %s, %v after %v", answers, debit, status, err, time.Since(began))
			}
			if first, last := s.seen[0].Header, s.seen[len(s.seen)-1].Header; first.Get("Idempotency-Key") != last.Get("Idempotency-Key") {
				t.Errorf("%s: the key changed", answers)
			}
		})
	}
}
