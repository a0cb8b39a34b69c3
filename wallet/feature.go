package wallet

// Feature names what a command needs of cellgate.V2, or is empty if every version can run it.
func (c *Command) Feature() string {
	switch {
	case c.Op == OpPayment || c.Op == OpPaymentStatus:
		return "a payment to several payees"
	case c.Op == OpSearch:
		return "a search by reference"
	case c.Op == OpSetPolicy:
		return "a policy"
	case c.Op == OpAdjust:
		return "adjusting a hold"
	case c.Op == OpMove || c.Op == OpPockets || c.Pocket != "" || c.ToPocket != "":
		return "a pocket"
	case c.Force:
		return "a forced debit"
	case c.Partial:
		return "a capture that is not final"
	}
	return ""
}
