package wallet

import (
	"github.com/ferrowise/cellgate/codec"
)

// Entry is one line of an account's ledger. It never changes.
type Entry struct {
	Version uint64
	Kind    Kind
	// Reason is why a KindTransferReturn came back. It is OK if the receiver kept no record of why.
	Reason Code
	// Amount is negative for money going out, and Balance is what it left.
	Amount, Balance int64
	// Key is empty in an opening entry, and Counterparty in all but transfers and moves. That is a ledger's name: see SplitLedger.
	// Every entry that a transfer causes has its Key, those of its fee too. It is a stored key, as Hold is, and may name a leg: see SplitLeg.
	Key, Counterparty string
	// Caller names the token whose request caused the entry. It is empty before cellgate.V2.
	Caller    string
	UnixMicro int64
	// Terms are all in the entry that a Command itself makes. Of the others that it causes,
	// each has the Reference, the payee's credit has the Fee, and a return has RefundOf.
	Terms
	// FeeOf marks a fee's debit, and its credit or return. It is the version of the
	// credit that bore the fee, in the payee's ledger. The debit has the next version.
	FeeOf uint64
}

// Transfer is the answer to OpTransferStatus.
type Transfer struct {
	// To is a ledger's name.
	To string
	// Amount is positive.
	Amount int64
	Status Status
	// Reason is as in the Entry of its return.
	Reason    Code
	Reference string
}

// Hold is money that an account has set aside, under the stored key of the OpHold that did so.
type Hold struct {
	Key              string
	Amount, Captured int64
	Status           HoldStatus
	// SecondsLeft is rounded up, and is zero unless the hold is open.
	SecondsLeft int64
	Reference   string
}

// Ledger is an account, or one of its pockets, as it stands.
type Ledger struct {
	Pocket        string
	Status        AccountStatus
	Balance, Held int64
	Version       uint64
	Currency      string
	Policy        Policy
	// SinceV2 is set only in a recorded result. One from before is repeated as it was first given, with no Spendable.
	SinceV2 bool
}

// Available is what is not held. It is negative if the ledger owes.
func (l *Ledger) Available() int64 { return l.Balance - l.Held }

// Spendable adds the credit.
func (l *Ledger) Spendable() int64 { return min(l.Available()+l.Policy.CreditLimit, MaxBalance) }

func (l *Ledger) code(k *codec.Coder) {
	codec.Int(k, &l.Balance)
	codec.Uint(k, &l.Version)
	codec.Int(k, &l.Held)
	codec.Uint(k, &l.Status)
	codec.String(k, &l.Currency)
	if k.More(l.Pocket != "" || l.Policy != Policy{} || l.SinceV2) {
		codec.String(k, &l.Pocket)
		l.Policy.code(k)
		codec.Bool(k, &l.SinceV2)
	}
}

// Boundary is where a ledger stood at some time.
type Boundary struct {
	Version uint64
	Balance int64
}

// Statement is the answer to OpStatement. Its entries are those above Opening, through Closing.
type Statement struct{ Opening, Closing Boundary }

// Imported is the answer to OpImport.
type Imported struct {
	// Existing counts the accounts that already had the same opening balance and currency.
	Opened   int `json:"opened"`
	Existing int `json:"existing"`
	// Conflicts lists the accounts that were opened earlier with another balance
	// or currency, each as it was opened. They are left as they were.
	Conflicts []Opening `json:"conflicts"`
}

// Result answers a Command. If Code is OK, Op says which other fields are set.
type Result struct {
	// Op is the command's, or zero if that could not be read.
	Op   Op
	Code Code
	// Replayed says that this is the result recorded under the key earlier.
	Replayed bool
	// Detail explains Invalid.
	Detail string

	// Ledger answers OpOpen, OpAccount, OpSetStatus and OpSetPolicy. Created says that this
	// OpOpen, or one with the same nonce, made the account.
	Ledger
	Created bool
	// Pockets answers OpPockets, with the account itself first.
	Pockets []Ledger
	// PendingCells, with the Currency, answers OpNameCurrency and OpCurrency. It counts the cells that have yet to confirm it.
	PendingCells int
	// Recorded answers OpKeyStatus and OpCancel: it is OK, a decline or KeyCancelled. With OK comes
	// the write's first result. RecordedOp is OpHold if that is a hold, OpSetStatus if it is a Ledger, OpPayment for one, and zero for an entry. Pocket says whose it is.
	Recorded   Code
	RecordedOp Op
	// Entry answers OpDeposit, OpWithdraw, OpTransfer and OpMove.
	Entry Entry
	// Entries answers OpEntries and OpSearch.
	Entries []Entry
	// page, if it is set, has them already encoded.
	page [][]byte
	// Transfer also answers OpArrival, with only a Status. Returned then means that the money is to go back.
	Transfer Transfer
	// Watch may come with OpTransfer and OpTransferStatus.
	Watch Watch
	// Hold answers OpHold, OpAdjust, OpRelease and OpHoldStatus. Holds answers OpHolds, oldest first.
	Hold      Hold
	Holds     []Hold
	Statement Statement
	Imported  Imported
	// Payment answers OpPayment and OpPaymentStatus.
	Payment *Payment
}

// Lasting reports whether an encoded Result has a Final code.
func Lasting(result []byte) bool {
	var r Result
	k := codec.WireReader(result)
	r.codeHead(&k)
	return k.Done() == nil && r.Code.Final()
}

// Encode appends the result to buf.
func (r *Result) Encode(buf []byte) []byte {
	w := codec.WireWriter(buf)
	r.code(&w)
	return w.Buffer()
}

// Decode replaces r with the result in buf, or returns codec.ErrMalformed. It
// keeps no pointer into buf.
func (r *Result) Decode(buf []byte) error {
	*r = Result{}
	k := codec.WireReader(buf)
	r.code(&k)
	return k.Done()
}

// A Viewer reads one result after another into the same memory.
type Viewer struct {
	result Result
	coder  codec.Coder
}

// View is like Result.Decode, but the result is valid only until the next call.
func (v *Viewer) View(buf []byte) (*Result, error) {
	v.result, v.coder = Result{Entries: v.result.Entries[:0]}, codec.WireRereader(buf)
	v.result.code(&v.coder)
	return &v.result, v.coder.Done()
}

func (r *Result) codeHead(k *codec.Coder) {
	codeVersion(k)
	codec.Uint(k, &r.Op)
	codec.Uint(k, &r.Code)
	codec.Bool(k, &r.Replayed)
}

func (r *Result) code(k *codec.Coder) {
	r.codeHead(k)
	if r.Code == OK {
		r.codeAnswer(k, r.Op)
	} else {
		codec.String(k, &r.Detail)
	}
}

func (r *Result) codeAnswer(k *codec.Coder, op Op) {
	switch op {
	case OpOpen, OpAccount, OpSetStatus, OpSetPolicy:
		codec.Bool(k, &r.Created)
		r.Ledger.code(k)
	case OpPockets:
		for item := range codec.Items(k, &r.Pockets, 1+MaxPockets) {
			item.code(k)
		}
	case OpKeyStatus, OpCancel:
		codec.Uint(k, &r.Recorded)
		codec.Uint(k, &r.RecordedOp)
		if r.RecordedOp != 0 && !r.RecordedOp.Keyed() {
			k.Fail()
		} else if r.Recorded == OK {
			r.codeRecorded(k)
		}
	case OpEntries, OpSearch:
		if r.page != nil {
			for item := range codec.Items(k, &r.page, MaxPage) {
				codec.Rest(k, item)
			}
		} else {
			for item := range codec.Items(k, &r.Entries, MaxPage) {
				codeEntry(k, item)
			}
		}
	case OpTransfer:
		codeEntryThen(k, &r.Entry, r.Watch != Watch{})
		r.Watch.code(k)
	case OpPayment, OpPaymentStatus:
		made(&r.Payment).codeResult(k)
	case OpArrival:
		codec.Uint(k, &r.Transfer.Status)
	case OpTransferStatus:
		codec.String(k, &r.Transfer.To)
		codec.Int(k, &r.Transfer.Amount)
		codec.Uint(k, &r.Transfer.Status)
		codec.Uint(k, &r.Transfer.Reason)
		codec.String(k, &r.Transfer.Reference)
		r.Watch.code(k)
	case OpHold, OpAdjust, OpRelease, OpHoldStatus:
		codeHold(k, &r.Hold)
	case OpHolds:
		for item := range codec.Items(k, &r.Holds, MaxHolds) {
			codeHold(k, item)
		}
	case OpStatement:
		codeBoundary(k, &r.Statement.Opening)
		codeBoundary(k, &r.Statement.Closing)
	case OpNameCurrency, OpCurrency:
		codec.String(k, &r.Currency)
		codec.Int(k, &r.PendingCells)
	case OpImport:
		codec.Int(k, &r.Imported.Opened)
		codec.Int(k, &r.Imported.Existing)
		for item := range codec.Items(k, &r.Imported.Conflicts, MaxImportBatch) {
			codeOpening(k, item)
		}
	default:
		codeEntry(k, &r.Entry)
	}
}

// codeRecorded codes a key's first result, and the pocket that it was in.
func (r *Result) codeRecorded(k *codec.Coder) {
	if r.RecordedOp == 0 {
		codeEntryThen(k, &r.Entry, r.Pocket != "")
	} else {
		r.codeAnswer(k, r.RecordedOp)
	}
	if r.RecordedOp != OpSetStatus && k.More(r.Pocket != "") {
		codec.String(k, &r.Pocket)
	}
}

func codeHold(k *codec.Coder, h *Hold) {
	codec.String(k, &h.Key)
	codec.Int(k, &h.Amount)
	codec.Int(k, &h.Captured)
	codec.Uint(k, &h.Status)
	codec.Int(k, &h.SecondsLeft)
	codec.String(k, &h.Reference)
}

func codeBoundary(k *codec.Coder, b *Boundary) {
	codec.Uint(k, &b.Version)
	codec.Int(k, &b.Balance)
}

func codeEntry(k *codec.Coder, e *Entry) { codeEntryThen(k, e, false) }

// codeEntryThen writes the optional part too if more follows.
func codeEntryThen(k *codec.Coder, e *Entry, more bool) {
	codec.Uint(k, &e.Version)
	e.codeBody(k)
	if k.More(e.Detailed() || more) {
		e.codeDetails(k)
	}
}

// codeBody leaves out the version, which a stored entry has in its key.
func (e *Entry) codeBody(k *codec.Coder) {
	codeKindAndCaller(k, &e.Kind, &e.Caller)
	codec.Int(k, &e.Amount)
	codec.Int(k, &e.Balance)
	codec.Int(k, &e.UnixMicro)
	codec.String(k, &e.Key)
	if e.Kind >= KindTransferOut {
		codec.String(k, &e.Counterparty)
	}
}

// Detailed reports whether the entry has any Terms, FeeOf or Reason.
func (e *Entry) Detailed() bool { return e.Terms != Terms{} || e.FeeOf != 0 || e.Reason != OK }

func (e *Entry) codeDetails(k *codec.Coder) {
	e.codeTerms(k)
	codec.Uint(k, &e.FeeOf)
	codec.Uint(k, &e.Reason)
}
