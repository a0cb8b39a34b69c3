package appkit

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// reminder sets the timer Name, or cancels it if there is no Text.
type reminder struct {
	Name, Text string
	After      time.Duration
	Decline    bool
}

var reminders = New("reminders",
	Write("remind", "/{id}", func(tx *Tx, r reminder) (bool, error) {
		if r.Text == "" {
			return tx.CancelTimer(r.Name), nil
		}
		if tx.SetTimer(r.Name, r.After, "ring", r.Text); r.Decline {
			return false, cellgate.Invalid("declined")
		}
		return true, nil
	}),
	Receive("ring", func(tx *Tx, text string) error {
		var rung string
		tx.Get("rung", &rung)
		if tx.Put("rung", rung+text); text == "snooze" {
			tx.SetTimer("a", 10, "ring", "!")
		}
		if refuseNotes {
			return errors.New("broken")
		}
		return nil
	}),
	Read("rung", "/{id}", func(tx *Tx) (rung string, _ error) { tx.Get("rung", &rung); return rung, nil }),
	Read("left", "/{id}/left", func(tx *Tx) ([]any, error) { left, set := tx.TimeLeft("a"); return []any{left, set}, nil }),
)

// reach sets the age of ada's cell, fires the timers that are due, and returns how many are left.
func (c *cluster) reach(age time.Duration) (left int) {
	id := cellgate.CellOf("ada")
	c.age = age
	check(cellgate.ScanTimers(c.states[id], func(due time.Duration, name []byte) bool {
		if due <= age {
			c.fire(id, due, name)
		}
		return true
	}))
	check(cellgate.ScanTimers(c.states[id], func(time.Duration, []byte) bool { left++; return true }))
	return left
}

func TestATimerIsSetReplacedAndCancelledWithItsWrite(t *testing.T) {
	c := newCluster(t, reminders)
	c.age = 1000
	c.expect("true", "remind", "ada", "1", `{"Name":"a","Text":"replaced","After":10}`)
	c.expect("true", "remind", "ada", "2", `{"Name":"a","Text":"snooze","After":30}`)
	c.expect("400", "remind", "ada", "3", `{"Name":"a","Text":"declined","After":1,"Decline":true}`)
	c.expect("true", "remind", "ada", "4", `{"Name":"b","Text":"cancelled","After":20}`)
	c.expect("true", "remind", "ada", "5", `{"Name":"b"}`)
	c.expect("false", "remind", "ada", "6", `{"Name":"b"}`)
	c.expect("500", "remind", "ada", "7", `{"Name":"b","Text":"overflow","After":9223372036854775807}`)
	c.expect("500", "remind", "ada", "7", `{"Text":"nameless"}`)
	if left := c.reach(1029); left != 1 {
		t.Errorf("%d timers are set", left)
	}
	c.expect(`""`, "rung", "ada", "", "")
	c.expect("[1,true]", "left", "ada", "", "")
	c.upgrade(reminders)
	c.reach(1030)
	c.expect("[10,true]", "left", "ada", "", "")
	if left := c.reach(1040); left != 0 {
		t.Errorf("%d timers are left", left)
	}
	c.expect(`"snooze!"`, "rung", "ada", "", "")
	c.expect("[0,false]", "left", "ada", "", "")
}

func TestATimerWhoseReceiverFailsWaitsAsAMessage(t *testing.T) {
	c := newCluster(t, reminders)
	c.expect("true", "remind", "ada", "1", `{"Name":"a","Text":"x","After":10}`)
	refuseNotes = true
	timers, messages := c.reach(10), c.carry(2)
	if refuseNotes = false; timers != 0 || messages != 1 {
		t.Errorf("%d timers and %d messages wait", timers, messages)
	}
	c.carry(2)
	c.expect(`"x"`, "rung", "ada", "", "")
}

func TestAWriteCannotOvertakeALateTimer(t *testing.T) {
	for body, want := range map[string]string{
		`{"Name":"a"}`:                           "false",
		`{"Name":"a","Text":"y","After":10}`:     "true",
		`{"Name":"a","Text":"y","Decline":true}`: "400",
	} {
		c := newCluster(t, reminders)
		c.expect("true", "remind", "ada", "1", `{"Name":"a","Text":"x","After":10}`)
		c.age = 11
		c.expect("[0,true]", "left", "ada", "", "")
		c.expect(want, "remind", "ada", "2", body)
		c.age = 0
		c.expect(`"x"`, "rung", "ada", "", "")
	}
}
