package wallet

import "github.com/ferrowise/cellgate"

// credits has those in a row to one account, or a payment's debits, which are saved together: the account once, and then each entry.
// Until then nothing else may change that account, or read more of it than its currency. It is empty between calls.
type credits struct {
	id      string
	account account
	lines   []line
}

// payee returns an account with its credits so far. It first saves any of another's.
func (c *credits) payee(t *tables, id string) (_ *account, exists bool) {
	if len(c.lines) > 0 && c.id == id {
		return &c.account, true
	}
	c.save(t)
	c.id = id
	c.account, exists = t.account(id)
	return &c.account, exists
}

// add is post, for the latest payee.
func (c *credits) add(l *line, at cellgate.Stamp) {
	c.account.enter(l, at)
	c.lines = append(c.lines, *l)
}

func (c *credits) save(t *tables) {
	if len(c.lines) == 0 {
		return
	}
	t.putAccount(c.id, &c.account)
	for i := range c.lines {
		t.putLine(c.id, &c.lines[i])
	}
	clear(c.lines)
	c.lines = c.lines[:0]
}
