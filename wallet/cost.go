package wallet

const (
	// entriesPerRead is how many entries of a page cost a store as much as one balance does.
	entriesPerRead = 4
	// statementReads is for two searches by halves, of a ledger with a thousand entries.
	statementReads = 20
	// searchReads is for a scan, which seeks in each segment.
	searchReads = 100
	// legReads is less than a transfer's, since legs share a request, a key and a log entry.
	legReads = 2
)

// messages is how many a leg sends.
func (m Mode) messages() uint32 {
	if m == ModeAll {
		return 2
	}
	return 1
}

// Items is the most entries or legs that a read asks for. Only the cell knows how many legs a payment has.
func (c *Command) Items() int {
	if c.Op == OpPaymentStatus {
		return MaxLegs
	}
	return c.Limit
}

// Cost is about how much of a store's time the command may take, in reads of a balance.
func (c *Command) Cost() uint32 {
	switch {
	case c.Op == OpEntries || c.Op == OpPaymentStatus:
		return 1 + uint32(c.Items())/entriesPerRead
	case c.Op == OpSearch:
		return searchReads + uint32(c.Limit)
	case c.Op == OpImport:
		return 1 + uint32(len(c.Accounts))
	case c.Op == OpPayment:
		return 10 + legReads*c.Payment.Mode.messages()*uint32(len(c.Payment.Legs))
	case c.Op == OpStatement || c.Op == OpPockets:
		return statementReads
	case c.Op.Writes():
		return 10
	}
	return 1
}
