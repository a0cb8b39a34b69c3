package wallet

import "github.com/ferrowise/cellgate/codec"

// page is some of a ledger's entries, each as codeEntry writes it.
type page struct {
	entries [][]byte
	buf     []byte
}

func (p *page) reset() { p.entries, p.buf = p.entries[:0], p.buf[:0] }

// copyPlain adds a stored line without decoding it, unless it has details or is malformed. Nearly all can be.
func (p *page) copyPlain(version uint64, stored []byte) bool {
	var l line
	k := codec.Skimmer(stored)
	l.codeBody(&k)
	body := stored[:len(stored)-len(k.Buffer())]
	if l.codeRest(&k) || k.Done() != nil {
		return false
	}
	w := codec.WireWriter(p.buf)
	codec.Uint(&w, &version)
	codec.Rest(&w, &body)
	p.endEntry(w.Buffer())
	return true
}

func (p *page) encode(e *Entry) {
	w := codec.WireWriter(p.buf)
	codeEntry(&w, e)
	p.endEntry(w.Buffer())
}

func (p *page) endEntry(buf []byte) { p.entries, p.buf = append(p.entries, buf[len(p.buf):]), buf }
