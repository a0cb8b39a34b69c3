package msg

import (
	"bytes"

	"github.com/ferrowise/cellgate/codec"
)

// DecodeCopy is Decode for a buf that will be overwritten. A Request or a Reply is read into the
// memory of one that its owner has finished with, body and all.
func DecodeCopy(buf []byte, request func() *Request, reply func() *Reply) (Message, error) {
	var (
		m    Message
		body *[]byte
		room []byte
	)
	switch {
	case len(buf) > 0 && kind(buf[0]) == kindRequest:
		r := request()
		m, body, room, *r = r, &r.Body, r.Body[:0], Request{}
	case len(buf) > 0 && kind(buf[0]) == kindReply:
		r := reply()
		m, body, room, *r = r, &r.Body, r.Body[:0], Reply{}
	default:
		return Decode(bytes.Clone(buf))
	}
	c := run(m, codec.WireReader(buf[1:]))
	if err := c.Done(); err != nil {
		return nil, err
	}
	room = append(room, *body...)
	*body = room
	return m, nil
}
