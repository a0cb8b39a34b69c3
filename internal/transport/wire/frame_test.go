package wire

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// chunks gives a stream at most size bytes at a time.
type chunks struct {
	stream io.Reader
	size   int
}

func (c chunks) Read(p []byte) (int, error) { return c.stream.Read(p[:min(len(p), c.size)]) }

// FuzzFrames checks that a stream gives the same frames however it is cut into
// reads, and that memory stays in proportion to the bytes received.
func FuzzFrames(f *testing.F) {
	const maxBody = 1 << 17
	request := encodeFrame(frame{kind: frameRelay, node: 11, message: &msg.Request{ID: 1, Body: []byte("body")}})
	f.Add(slices.Concat(request, encodeFrame(frame{kind: framePing}), request[:7]), uint16(0))
	f.Add(bytes.Repeat(request, 200), uint16(9999))
	f.Add(slices.Concat(request, encodeFrame(frame{encoded: make([]byte, 3*maxReadBytes)}), request), uint16(65535))
	f.Add([]byte{0, 1, 255, 255}, uint16(1))
	f.Add([]byte{byte(frameRelayed), 0, 0, 1, 0}, uint16(1))
	f.Fuzz(func(t *testing.T, stream []byte, chunk uint16) {
		reader := frameReader{source: chunks{bytes.NewReader(stream), int(chunk) + 1}, maxBody: maxBody}
		lender := frameReader{source: chunks{bytes.NewReader(stream), int(chunk) + 1}, maxBody: maxBody, lends: true}
		var runs [][]byte
		var err error
		for err == nil {
			var frames []byte
			frames, err = reader.read()
			runs = append(runs, frames)
			if lent, _ := lender.read(); !bytes.Equal(lent, frames) {
				t.Fatal("a reader that lends its frames read others")
			}
			if cap(reader.buf) > max(maxReadBytes, 4*len(stream)) {
				t.Fatalf("%d bytes of input took a buffer of %d", len(stream), cap(reader.buf))
			}
		}
		var again []byte
		for _, frames := range runs {
			for len(frames) > 0 {
				var next frame
				next, frames = cutFrame(frames)
				_, _ = msg.Decode(next.encoded)
				again, _ = next.appendTo(again, maxBody)
			}
		}
		rest, ok := bytes.CutPrefix(stream, again)
		if !ok {
			t.Fatal("the frames read are not those sent")
		}
		if !errors.Is(err, errProtocol) && len(rest) >= headerBytes && frameSize(rest) <= len(rest) {
			t.Fatal("a whole frame was not read")
		}
	})
}

func FuzzHello(f *testing.F) {
	var good bytes.Buffer
	must(f, hello{version: msg.Version, cluster: "cluster", lane: msg.LaneBulk}.write(&good))
	f.Add(good.Bytes())
	f.Add([]byte{byte(frameHello), 0, 1, 1})
	f.Fuzz(func(t *testing.T, stream []byte) {
		h, err := readHello(bytes.NewReader(stream), "cluster")
		if err == nil && (h.version != msg.Version || h.cluster != "cluster" || h.lane >= msg.Lanes) {
			t.Fatalf("accepted %+v", h)
		}
	})
}
