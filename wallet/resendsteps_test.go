package wallet

import "slices"

// operator follows "Sending lost writes again" in docs/backup.md, on a restored market.
type operator struct {
	market
	// sales is in the order in which they were made, which for each account is that of their versions.
	sales []*sale
	// sentAgain has the transfers that step 4 has given a new key.
	sentAgain map[*sale]Command
	advances  map[string]int64
	// used counts the remedies that were needed.
	used map[string]int
}

func follow(restored market, sales []*sale, used map[string]int) *operator {
	o := &operator{restored, slices.DeleteFunc(slices.Clone(sales), func(s *sale) bool { return s.unrecorded }), map[*sale]Command{}, map[string]int64{}, used}
	for _, step := range []func(){o.open, o.free, func() { o.endDoubts(sales) }, o.correct, o.pay, o.restrict} {
		o.settle()
		step()
	}
	return o
}

func (s *sale) wasDeclined() bool { return !s.unanswered && s.answer.Code != OK }

func (s *sale) isKnownTransfer() bool {
	return s.Op == OpTransfer && s.answer.Code == OK && !s.unanswered && !s.unsettled
}

func (s *sale) wasReturned() bool { return s.isKnownTransfer() && s.ended.credit == 0 }

// withoutReturnedFee is the request as it is sent again.
func (s *sale) withoutReturnedFee() Command {
	c := s.Command
	if s.isKnownTransfer() && !s.ended.feePaid {
		c.Fee = Fee{}
	}
	return c
}

// open is step 2.
func (o *operator) open() {
	for _, s := range o.sales {
		if s.Op == OpNameCurrency || s.Op == OpOpen {
			o.mustCall(s.Command)
		}
	}
}

// free is step 3.
func (o *operator) free() {
	cancel := func(id, key string) { o.mustCall(Command{Op: OpCancel, Account: id, Key: key}) }
	dropHold := func(id, key string) { cancel(id, key); o.call(release(id, key)) }
	for _, s := range o.sales {
		switch {
		case s.wasDeclined() || s.wasReturned():
			cancel(s.Account, s.Key)
		case s.Op == OpHold && (s.holdEnded == HoldReleased || s.holdEnded == HoldExpired):
			dropHold(s.Account, s.Key)
		case s.Op == OpSetStatus && s.Status == StatusOpen:
			o.mustCall(s.Command)
		}
		if s.wasReturned() && s.Hold != "" {
			o.used["returned capture"]++
			dropHold(s.Account, s.Hold)
		}
	}
}

// endDoubts begins step 4. An export of the cut shows even the transfers of which no caller has a record.
func (o *operator) endDoubts(exported []*sale) {
	for _, s := range exported {
		if s.Op != OpTransfer {
			continue
		}
		switch r := o.call(Command{Op: OpTransferStatus, Account: s.Account, Key: s.Key}); {
		case r.Code != OK || r.Transfer.Status != Pending:
		case s.unrecorded:
			o.mustCall(cancelOf(s.Command))
		default:
			o.used["transfer in doubt"]++
			o.mustCall(s.Command)
		}
	}
}

// correct ends step 4.
func (o *operator) correct() {
	for _, s := range o.sales {
		if !s.isKnownTransfer() {
			continue
		}
		was, now := s.ended, o.endingOf(s.Command)
		if now.feePaid && !was.feePaid {
			o.move("fee now paid", transfer(s.Fee.To, s.Key+"-fee", s.To, s.Fee.Amount))
		}
		switch {
		case now.applied && now.credit == 0 && was.credit != 0:
			c := s.withoutReturnedFee()
			c.Key, c.Hold, c.RefundOf = s.Key+"-again", "", o.refundOf(s)
			o.move("transfer now returned", c)
			o.sentAgain[s] = c
		case now.credit != 0 && was.credit == 0:
			o.move("transfer now paid", transfer(s.To, s.Key+"-back", s.Account, s.Amount))
		case now.credit != 0 && !now.feePaid && was.feePaid:
			o.move("fee now returned", transfer(s.To, s.Key+"-fee", s.Fee.To, s.Fee.Amount))
		}
	}
}

func (o *operator) move(why string, c Command) {
	o.used[why]++
	if o.account(c.To).Status == StatusFrozen {
		o.mustCall(setStatus(c.To, c.Key+"-open", StatusOpen))
		defer o.mustCall(setStatus(c.To, c.Key+"-freeze", StatusFrozen))
	}
	c.Override = true
	o.mustCall(c)
	o.settle()
}

// creditOf returns the version that a transfer's credit has now.
func (o *operator) creditOf(s *sale) uint64 {
	if c, ok := o.sentAgain[s]; ok {
		return o.endingOf(c).credit
	}
	return o.endingOf(s.Command).credit
}

// refundOf is zero unless a request is a refund, and enough is left of its credit.
func (o *operator) refundOf(s *sale) uint64 {
	if s.refunds == nil {
		return 0
	}
	credit, left := o.creditOf(s.refunds), s.refunds.Amount
	for _, l := range o.ledger(s.Account) {
		if l.RefundOf == credit {
			left += l.Amount
		}
	}
	if left < s.Amount {
		return 0
	}
	return credit
}

// pay is steps 5 and 6.
func (o *operator) pay() {
	var answered, unanswered []*sale
	for _, s := range o.sales {
		if s.unanswered {
			unanswered = append(unanswered, s)
		} else if s.isPayment() && !s.wasDeclined() && !s.wasReturned() {
			answered = append(answered, s)
		}
	}
	for len(answered) > 0 {
		waits, before := map[string]bool{}, len(answered)
		answered = slices.DeleteFunc(answered, func(s *sale) bool {
			waits[s.Account] = waits[s.Account] || !o.send(s, false)
			return !waits[s.Account]
		})
		if len(answered) < before {
			continue
		}
		i := slices.IndexFunc(unanswered, func(s *sale) bool {
			return s.Op == OpDeposit && waits[s.Account] || waits[s.To] && !waits[s.Account]
		})
		if i < 0 {
			o.send(answered[0], true)
			continue
		}
		o.send(unanswered[i], false)
		unanswered = slices.Delete(unanswered, i, i+1)
	}
	for _, s := range unanswered {
		o.send(s, false)
	}
}

// send reports false if the payment must wait. With insist it gets an advance instead.
func (o *operator) send(s *sale, insist bool) bool {
	if o.call(Command{Op: OpKeyStatus, Account: s.Account, Key: s.Key}).Code != KeyUnused {
		return true
	}
	if s.refunds != nil && o.creditOf(s.refunds) == 0 && !insist {
		return false
	}
	c := s.withoutReturnedFee()
	c.RefundOf = o.refundOf(s)
	if c.Hold != "" {
		now := o.call(Command{Op: OpHoldStatus, Account: c.Account, Key: c.Hold})
		if now.Code == HoldNotFound {
			h := o.sales[slices.IndexFunc(o.sales, func(h *sale) bool { return h.Key == c.Hold })]
			if !o.covers(c.Account, h.Amount, insist) {
				return false
			}
			now = o.call(h.Command)
		}
		if now.Code != OK || now.Hold.Status != HoldOpen || now.Hold.SecondsLeft < 60 {
			o.call(release(c.Account, c.Hold))
			c.Hold = ""
		}
	}
	if c.Op != OpDeposit && c.Hold == "" && !o.covers(c.Account, c.Amount, insist) {
		return false
	}
	if s.unanswered {
		o.call(c)
	} else {
		o.mustCall(c)
	}
	o.settle()
	return true
}

func (o *operator) covers(id string, amount int64, advance bool) bool {
	lacks := amount - o.available(id)
	if lacks > 0 && advance {
		o.used["advance"]++
		o.advances[id] += lacks
		key := "advance-" + MoneyOf(o.advances[id]).String()
		if o.account(id).Status == StatusFrozen {
			o.mustCall(setStatus(id, key+"-open", StatusOpen))
			defer o.mustCall(setStatus(id, key+"-freeze", StatusFrozen))
		}
		o.mustCall(deposit(id, key, lacks))
	}
	return lacks <= 0 || advance
}

// restrict is step 7.
func (o *operator) restrict() {
	for id, advance := range o.advances {
		if back := min(advance, o.available(id)); back > 0 {
			o.mustCall(with(withdraw(id, "advances", back), Terms{Override: true}))
			o.advances[id] -= back
		}
	}
	last := map[string]Command{}
	for _, s := range o.sales {
		switch {
		case s.wasDeclined():
		case s.Op == OpHold && s.holdEnded == HoldOpen:
			o.call(s.Command)
		case s.Op == OpSetStatus:
			last[s.Account] = s.Command
		}
	}
	for _, c := range last {
		o.call(c)
	}
}
