package resend

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// The tokens that every cluster has.
const walletToken, adminToken = "wallet", "admin"

// fate is what is known of a request in the cluster that was lost. Each says more than those before it.
type fate uint8

const (
	// notApplied speaks of one attempt, and so of nothing.
	notApplied fate = iota
	unanswered
	// declined is also the fate of a key that was cancelled.
	declined
	applied
)

// request is a write, or else all that the callers know of one idempotency key.
type request struct {
	// Command has an Op of zero if a key's own request is not in the files.
	wallet.Command
	// place is a file and line that has it.
	place, token string
	fate         fate
	// version and time are those of its answer, if it was applied.
	version uint64
	time    time.Time
	// ended is how a transfer or a hold did, and feeEnded how the fee did. Each is empty if that is not known.
	ended, feeEnded string
	// legsEnded has the endings of a payment's legs, by their index.
	legsEnded map[int]string
	// credit is the entry that a refund names, or nil.
	credit *client.Entry
	// created says that an opening made its account. The others say that a cancel or a release was sent, and not answered.
	created, cancelling, releasing bool
	// answered says that a line has the Command itself as applied, and not only its key.
	answered bool
	// inFlight says that the cut had the transfer unsettled.
	inFlight bool

	// now is the key's result in the restored cluster, and has no Status while there is none.
	now client.KeyResult
	// keptFee is empty, or the key that would have withdrawn the stray fee which a closed account keeps.
	keptFee string
}

func (r *request) isPayment() bool {
	return r.Op == wallet.OpDeposit || r.Op == wallet.OpWithdraw || r.Op == wallet.OpTransfer || r.Op == wallet.OpMove || r.Op == wallet.OpPayment
}

// polls reports whether it is a payment of all legs or none, which makes no entry as it is accepted.
func (r *request) polls() bool { return r.Op == wallet.OpPayment && r.Payment.Mode == wallet.ModeAll }

type keyID struct{ account, tenant, key string }

// Log is what the callers know, gathered from their files.
type Log struct {
	// TenantOf returns the tenant of the token with a name, which is empty for the main one, or why that token cannot be used.
	TenantOf func(token string) (string, error)
	// Payer returns the name of a tenant's token that may pay from an account, or "" if there is none.
	Payer func(tenant, account string) string

	// setup has the namings, imports and openings, and keyed the rest. Both are in the order of the files.
	setup, keyed []*request
	byKey        map[keyID]*request
	// fees has those in flight at the cut.
	fees    []flight
	tenants map[string]string
	// latest is the time of the newest answer.
	latest time.Time
}

// Counts says what a Log has. Attempts under one key count once.
type Counts struct {
	Setup      int `json:"setup"`
	Applied    int `json:"applied"`
	Declined   int `json:"declined"`
	Unanswered int `json:"unanswered"`
	InFlight   int `json:"in_flight"`
}

// Count counts the requests.
func (l *Log) Count() Counts {
	n := Counts{Setup: len(l.setup), InFlight: len(l.fees)}
	for _, r := range l.keyed {
		switch {
		case r.fate == declined:
			n.Declined++
		case r.Op != 0 && r.fate == applied:
			n.Applied++
		case r.Op != 0:
			n.Unanswered++
		}
		if r.inFlight {
			n.InFlight++
		}
	}
	return n
}

func (l *Log) tenantOf(token string) (tenant string, err error) {
	tenant, known := l.tenants[token]
	if !known {
		tenant, err = l.TenantOf(token)
	}
	if l.tenants == nil {
		l.tenants = map[string]string{}
	}
	if err == nil {
		l.tenants[token] = tenant
	}
	return tenant, err
}

// about returns the record of a key, which a line has named.
func (l *Log) about(from *request, key string) *request {
	id := keyID{ownerOf(from.Account), from.Tenant, key}
	if l.byKey[id] == nil {
		if l.byKey == nil {
			l.byKey = map[keyID]*request{}
		}
		l.byKey[id] = &request{Command: wallet.Command{Account: from.Account, Tenant: from.Tenant, Key: key}, place: from.place, token: from.token}
		l.keyed = append(l.keyed, l.byKey[id])
	}
	return l.byKey[id]
}

func (l *Log) addFlight(place string, row flight) error {
	if row.Kind != "" {
		return errors.New("this is a row of a ledger; the only export to give is that of in-flight")
	}
	if err := cmp.Or(wallet.CheckName(row.Account), wallet.CheckName(row.To), wallet.CheckName(row.Key)); err != nil {
		return fmt.Errorf("account, counterparty and key %w", err)
	}
	row.Account = wallet.LedgerName(row.Account, row.Pocket)
	if row.FeeOf != 0 {
		l.fees = append(l.fees, row)
		return nil
	}
	from := &request{Command: wallet.Command{Account: row.Account, Tenant: row.Tenant}, place: place, token: walletToken}
	if row.Tenant != "" {
		from.token = row.Caller
	}
	tenant, err := l.tenantOf(from.token)
	if err == nil && tenant != row.Tenant {
		err = fmt.Errorf("the transfer is of tenant %s, but token %q is in tenant %s here", row.Tenant, from.token, cmp.Or(tenant, cellgate.MainTenant))
	}
	l.about(from, row.Key).inFlight = true
	return err
}

// note adds one attempt to what is known.
func (l *Log) note(attempt *request, in *line, got *answer) error {
	if shown := cmp.Or(got.Entry, got); shown.Time.After(l.latest) {
		l.latest = shown.Time
	}
	if !attempt.Op.UsesKey() {
		attempt.created = *in.Status == http.StatusCreated
		// An account that the import left as it was had been opened otherwise.
		attempt.Accounts = slices.DeleteFunc(attempt.Accounts, func(o wallet.Opening) bool {
			return slices.ContainsFunc(got.Conflicts, func(c client.Opening) bool { return c.ID == o.ID })
		})
		l.setup = append(l.setup, attempt)
		_, err := l.tenantOf(attempt.setupToken())
		return err
	}
	r := l.about(attempt, attempt.Key)
	if r.Op == 0 && attempt.Op.Writes() {
		r.token = attempt.token
	}
	status, _ := got.Status.(string)
	switch op := attempt.Op; {
	case op.Keyed():
		return r.noteWrite(attempt, in, got)
	case in.Ended != "" || in.FeeEnded != "":
		return errors.New("ended and fee_ended belong on the line of the transfer or the hold itself")
	case attempt.fate != applied:
		r.cancelling, r.releasing = r.cancelling || op == wallet.OpCancel, r.releasing || op == wallet.OpRelease
	case status == "":
		return errors.New("a lookup, a cancel or a release needs its answer's status")
	case op == wallet.OpPaymentStatus:
		return cmp.Or(r.noteFate(applied, got), r.notePayment(got))
	case op != wallet.OpKeyStatus && op != wallet.OpCancel:
		return cmp.Or(r.noteFate(applied, &answer{}), noteEnding(&r.ended, "the answer's status", status, slices.Concat(transferEndings, holdEndings)))
	case status == string(client.Applied):
		return r.noteFate(applied, cmp.Or(got.Entry, got.Account, got.Payment, &answer{}))
	default:
		return r.noteFate(declined, got)
	}
	return nil
}

// setupToken returns the token that repeats a naming, an import or an opening. None of them has a tenant or a key.
func (r *request) setupToken() string {
	if r.Op == wallet.OpOpen {
		return walletToken
	}
	return adminToken
}

// The statuses that a caller may have seen. The first of each is no ending.
var (
	transferEndings = []string{string(client.Pending), completed, returned}
	holdEndings     = []string{string(client.HoldOpen), captured, released, expired}
)

const (
	completed, returned         = string(client.Completed), string(client.Returned)
	captured, released, expired = string(client.HoldCaptured), string(client.HoldReleased), string(client.HoldExpired)
)

func (r *request) noteWrite(attempt *request, in *line, got *answer) error {
	if r.Op != 0 && r.fate == applied && attempt.fate == applied && r.version != 0 && got.Version != 0 && got.Version != r.version {
		return fmt.Errorf("%s has another answer for this account, tenant and key", r.place)
	}
	if r.answered && attempt.fate == applied && (r.Op != attempt.Op || r.Amount != attempt.Amount || r.To != attempt.To) {
		return fmt.Errorf("%s has another answered request for this account, tenant and key", r.place)
	}
	if got.Amount != 0 && attempt.Amount != 0 && attempt.fate == applied && max(got.Amount, -got.Amount) != attempt.Amount {
		return fmt.Errorf("the body has the amount %d, and the answer %d", attempt.Amount, got.Amount)
	}
	r.answered = r.answered || attempt.fate == applied
	// A key's answered request displaces any other that was sent under it.
	if r.Op == 0 || attempt.fate > unanswered {
		r.Command, r.place, r.token = attempt.Command, attempt.place, attempt.token
	}
	if attempt.fate == applied && attempt.isPayment() && got.Version == 0 && !attempt.polls() {
		return errors.New("an answered payment needs its answer's version, which puts an account's payments in order")
	}
	if text := unquoted(in.Credit); len(text) > 0 {
		r.credit = new(client.Entry)
		if json.Unmarshal(text, r.credit) != nil || r.credit.Key == "" || attempt.RefundOf == 0 {
			return errors.New("credit must be the entry that the body's refund_of names, as the ledger showed it")
		}
	}
	var endings, feeEndings []string
	switch attempt.Op {
	case wallet.OpTransfer:
		endings = transferEndings
	case wallet.OpHold:
		endings = holdEndings
	case wallet.OpPayment:
		endings = paymentEndings
	}
	if attempt.Fee != (wallet.Fee{}) {
		feeEndings = transferEndings
	}
	if err := cmp.Or(noteEnding(&r.ended, "ended", in.Ended, endings), noteEnding(&r.feeEnded, "fee_ended", in.FeeEnded, feeEndings)); err != nil {
		return err
	}
	if attempt.Op == wallet.OpPayment && attempt.fate == applied {
		if err := r.notePayment(got); err != nil {
			return err
		}
	}
	if in.Ended != "" { // Only what was applied has an ending.
		return cmp.Or(r.noteFate(attempt.fate, got), r.noteFate(applied, got))
	}
	return r.noteFate(attempt.fate, got)
}

func (r *request) noteFate(f fate, got *answer) error {
	if min(f, r.fate) == declined && f != r.fate {
		return fmt.Errorf("the key was both applied and declined or cancelled; see %s", r.place)
	}
	r.fate = max(r.fate, f)
	if f == applied && got.Version != 0 {
		r.version, r.time = got.Version, got.Time
	}
	return nil
}

func noteEnding(known *string, field, seen string, allowed []string) error {
	switch {
	case seen == "":
	case allowed == nil:
		return fmt.Errorf("this request can have no %s", field)
	case !slices.Contains(allowed, seen):
		return fmt.Errorf("%s must be one of %q", field, allowed)
	case seen == transferEndings[0] || seen == holdEndings[0]:
	case *known != "" && *known != seen:
		return fmt.Errorf("%s is %s, and another line has %s", field, seen, *known)
	default:
		*known = seen
	}
	return nil
}

// infer adds what one request says of another.
func (l *Log) infer() {
	for _, r := range l.keyed {
		if r.feeEnded != "" && r.ended == "" { // A fee is sent only as its transfer completes.
			r.fate, r.ended = applied, completed
		}
		if r.isPayment() && r.fate == applied && r.Hold != "" && !r.Partial && r.ended != failed {
			hold := l.about(r, r.Hold)
			hold.fate, hold.ended = applied, captured
			if r.ended == returned { // The capture is not made again, so nothing else would free the money.
				hold.ended = released
			}
		}
	}
	for _, r := range l.keyed {
		// With no request of its own in the files, the key may have the token of a lookup, which can neither cancel nor release.
		switch {
		case r.Op != 0:
		case r.Tenant == "":
			r.token = walletToken
		default:
			r.token = cmp.Or(l.Payer(r.Tenant, ownerOf(r.Account)), r.token)
		}
		switch {
		case r.releasing && r.ended == "":
			r.ended = released
		case r.cancelling && r.fate < declined:
			r.fate = declined
		}
	}
}
