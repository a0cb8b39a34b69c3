package check

// Promise names a rule that a run can break. Those of the commerce workload are in package judge.
type Promise string

// The promises.
const (
	// WriteKept: an acknowledged write is in the ledger, as it was acknowledged.
	WriteKept Promise = "write_kept"
	// WriteOnce: a key makes at most one entry, however often it is sent.
	WriteOnce Promise = "write_once"
	// RefusalFinal: a write that was only ever refused, or was declined or cancelled, has no entry.
	RefusalFinal Promise = "refusal_final"
	// SameResult: a key gives its first result again, to a lookup and a cancel too, and refuses another request.
	SameResult Promise = "same_result"
	// FairDecline: the balance called for a decline at some moment of the request,
	// and a key is cancelled only if a client asked for that.
	FairDecline Promise = "fair_decline"
	// OneWriter: one site serves a cell in each epoch.
	OneWriter Promise = "one_writer"
	// Fenced: a stamped request is served only in its epoch, and no request in an
	// epoch older than one that had served already.
	Fenced Promise = "fenced"
	// ReadsSeeWrites: a read sees every write acknowledged before it was sent.
	ReadsSeeWrites Promise = "reads_see_writes"
	// ReadsGoForward: a read sees all that earlier reads saw.
	ReadsGoForward Promise = "reads_go_forward"
	// WritesInOrder: a write comes after everything seen before it was sent.
	WritesInOrder Promise = "writes_in_order"
	// ReadsTrue: a balance or page that was read matches the final ledger.
	ReadsTrue Promise = "reads_true"
	// LedgerAddsUp: versions have no gap, and balances follow from the amounts
	// and are never negative.
	LedgerAddsUp Promise = "ledger_adds_up"
	// NothingInvented: every entry made during the run is one that a client asked for.
	NothingInvented Promise = "nothing_invented"
	// TransferOnce: a debit is credited once, or returned once if the recipient does not exist.
	TransferOnce Promise = "transfer_once"
	// MoneyConserved: the balances grew by the deposits less the withdrawals.
	MoneyConserved Promise = "money_conserved"
	// WritesResume: every cell takes writes again within Bound of a fault.
	WritesResume Promise = "writes_resume"
	// WellFormed: answers have the statuses, headers and bodies that the API describes.
	WellFormed Promise = "well_formed"
)

// Violation is one breach of a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

func (v Violation) String() string { return string(v.Promise) + ": " + v.Detail }
