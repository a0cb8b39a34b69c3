package history

// Kind is the kind of a ledger entry. Zero is one that the API does not name.
type Kind uint8

// The kinds.
const (
	KindOpening Kind = iota + 1
	KindDeposit
	KindWithdrawal
	KindTransferOut
	KindTransferIn
	KindTransferReturn
)

var kindNames = []string{"unknown", "opening", "deposit", "withdrawal", "transfer_out", "transfer_in", "transfer_return"}

func (k Kind) String() string { return kindNames[k] }

// ParseKind reads a kind's name.
func ParseKind(name []byte) Kind {
	for k := KindOpening; k <= KindTransferReturn; k++ {
		if kindNames[k] == string(name) {
			return k
		}
	}
	return 0
}

// Entry is a ledger entry as the API shows it.
type Entry struct {
	Version         uint64
	Amount, Balance int64
	Key             Key
	Counterparty    Account
	// Text is a hash of the entry's key, counterparty and time as they were
	// written, which covers entries from before the run too.
	Text uint64
	Kind Kind
}

// Fold adds an entry to the digest of the entries listed before it. A digest
// lets the record hold a whole page in one word.
func Fold(digest uint64, e Entry) uint64 {
	return Mix(digest, e.Version, uint64(e.Kind), uint64(e.Amount), uint64(e.Balance), e.Text)
}

// Mix hashes words in order.
func Mix(words ...uint64) (h uint64) {
	for _, w := range words {
		h = (h ^ w + 1) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return h
}
