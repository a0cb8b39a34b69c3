// Package quarantine keeps a call of the application that has hung or killed one process from being run by another.
//
// A worker keeps its present call in a Note. While that is overdue, its store tells the cell's other stores of a
// suspect, which they put off: a failover is quicker than any proof. A call that is proven to run away gets a Verdict,
// which stores hold until it is in the controller's List. A Keeper joins all three into the Bars that workers obey.
//
// No promise of safety rests on any of this. A call that is barred is simply not made.
package quarantine

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Kind is what a call is for. The numbers are on the wire and in the controller's log.
type Kind uint8

// The kinds. A call is known by its cell and kind, and by what each line names.
const (
	Write        Kind = iota // the command
	Read                     // the query, at a home or a standby
	Receive                  // the sending cell as its tag, and one message's name, or none for the batch as a whole
	Settle                   // the acknowledging cell as its tag
	Timer                    // its name, and when it is due as its tag
	Open                     // nothing
	OpenForReads             // nothing; it is a standby's, on an empty state
	Send                     // nothing; it is any look at the outbox
	Parse                    // the HTTP request; it is a gateway's, and has no cell
	Credit                   // as for Receive; it is a message that its sender can take back
	Render                   // its endpoint and command; it too is a gateway's
	kinds
)

var kindNames = [kinds]string{"write", "read", "messages", "acknowledgement", "timer", "open", "standby's open", "outbox", "parse", "credit", "render"}

func (k Kind) String() string { return nameIn(kindNames[:], int(k)) }

// nameIn allows for a number that a later release has added.
func nameIn(names []string, n int) string {
	if n < len(names) {
		return names[n]
	}
	return fmt.Sprint("unknown ", n)
}

// IsRequest reports whether a caller is answered when the call is barred. Any other is work that waits.
func (k Kind) IsRequest() bool { return k == Write || k == Read || k.atGateway() }

func (k Kind) atGateway() bool { return k == Parse || k == Render }

// MayDrop reports whether an operator may give such a call up.
func (k Kind) MayDrop() bool { return k.IsRequest() || k == Credit }

// Identity tells one call from all others, on every store.
type Identity struct {
	Cell        cell.ID
	Kind        Kind
	Tag, Digest uint64
}

// Identify returns a call's Identity.
func Identify(id cell.ID, kind Kind, tag uint64, body []byte) Identity {
	return Identity{id, kind, tag, xxhash.Sum64(body)}
}

// Call is an Identity with its words for people.
type Call struct {
	Identity
	// Operation names the endpoint of a request, or is empty. Subject says whose call it is.
	Operation, Subject string
}

// Describer is the application's account of a request's body.
type Describer func(body []byte) (operation, subject string)

// Guarded returns an application's Describer, which then cannot panic, and need not have been set.
func Guarded(describe Describer) Describer {
	return func(body []byte) (operation, subject string) {
		if describe == nil {
			return "", ""
		}
		defer func() { _ = recover() }() // The call then has no name.
		return describe(body)
	}
}

// maxTextBytes bounds each of a Call's texts.
const maxTextBytes = 160

// Describe adds the words to an Identity.
func Describe(id Identity, body []byte, describe Describer) Call {
	c := Call{Identity: id}
	switch {
	case id.Kind.IsRequest():
		c.Operation, c.Subject = describe(body)
	case id.Kind == Credit:
		words, _, _ := bytes.Cut(body, []byte("\n"))
		c.Subject = fmt.Sprintf("from cell %d, %s", id.Tag, words)
	case id.Kind == Receive, id.Kind == Settle:
		c.Subject = fmt.Sprint("from cell ", id.Tag)
	case id.Kind == Timer:
		c.Subject = fmt.Sprintf("%s, due at age %v", strconv.Quote(string(body)), time.Duration(id.Tag))
	}
	c.Operation, c.Subject = plain(c.Operation), plain(c.Subject)
	return c
}

// plain makes a caller's text short, and fit for one line of a terminal.
func plain(text string) string {
	text = strings.ToValidUTF8(text[:min(len(text), maxTextBytes)], "?")
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, text)
}

func (c Call) String() string {
	words := strings.Join(strings.Fields(c.Kind.String()+" "+c.Operation), " ")
	if c.Subject != "" {
		words += " " + c.Subject
	}
	if c.Kind.atGateway() {
		return words
	}
	return fmt.Sprintf("cell %d: %s", c.Cell, words)
}

// Cause is how a call ran away.
type Cause uint8

// The causes.
const (
	Hung Cause = iota
	Recursed
	Allocated
)

func (c Cause) String() string {
	return nameIn([]string{"did not end", "recursed without end", "took too much memory"}, int(c))
}

// Verdict is one process's proof that a call runs away.
type Verdict struct {
	// Nonce is drawn at random. It tells a verdict that comes late, after an operator has lifted it, from a new one.
	Nonce uint64
	Call
	Cause Cause
	// Store is the one that was hit, or zero for a gateway.
	Store cell.NodeID
}

// CodeIdentity gives the layout of an Identity.
func CodeIdentity(c *codec.Coder, id *Identity) {
	codec.Uint(c, &id.Cell)
	codec.Uint(c, &id.Kind)
	codec.Uint(c, &id.Tag)
	codec.Uint(c, &id.Digest)
}

// CodeVerdict gives the layout of a Verdict.
func CodeVerdict(c *codec.Coder, v *Verdict) {
	codec.Uint(c, &v.Nonce)
	codec.Struct(c, &v.Identity, CodeIdentity)
	codec.String(c, &v.Operation)
	codec.String(c, &v.Subject)
	codec.Uint(c, &v.Cause)
	codec.Uint(c, &v.Store)
	if c.Reading() && (v.Operation != plain(v.Operation) || v.Subject != plain(v.Subject)) {
		c.Fail()
	}
}
