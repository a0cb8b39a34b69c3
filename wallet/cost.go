package wallet

// entriesPerRead is how many entries of a page cost a store as much as one balance does.
const entriesPerRead = 4

// Cost is about how much of a store's time the command may take, in reads of a balance.
func (c *Command) Cost() uint32 {
	switch {
	case c.Op == OpEntries:
		return 1 + uint32(c.Limit)/entriesPerRead
	case c.Op == OpImport:
		return 1 + uint32(len(c.Accounts))
	case c.Op.Writes():
		return 3
	}
	return 1
}
