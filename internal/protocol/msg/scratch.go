package msg

import "github.com/ferrowise/cellgate/codec"

// Scratch reads Requests and Replies without allocating. What it returns is valid until its next use.
type Scratch struct {
	request Request
	reply   Reply
}

// Peek returns the Request or the Reply in buf with only its ID read, or nil for any other input.
func (s *Scratch) Peek(buf []byte) Message {
	if len(buf) == 0 {
		return nil
	}
	switch c := codec.WireReader(buf[1:]); kind(buf[0]) {
	case kindRequest:
		codec.Uint(&c, &s.request.ID)
		return &s.request
	case kindReply:
		codec.Uint(&c, &s.reply.ID)
		return &s.reply
	}
	return nil
}

// Decode is like the package's.
func (s *Scratch) Decode(buf []byte) (Message, error) {
	var m Message
	switch {
	case len(buf) > 0 && kind(buf[0]) == kindRequest:
		m, s.request = &s.request, Request{}
	case len(buf) > 0 && kind(buf[0]) == kindReply:
		m, s.reply = &s.reply, Reply{}
	default:
		return Decode(buf)
	}
	c := codec.WireReader(buf[1:])
	run(m, &c)
	if err := c.Done(); err != nil {
		return nil, err
	}
	return m, nil
}
