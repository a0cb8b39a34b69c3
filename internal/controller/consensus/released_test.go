package consensus

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
)

// An upgrade goes node by node, so members of two releases must understand each other. 7952cbfe wrote these bytes.
func TestPacketsKeepTheLayoutOfTheLastRelease(t *testing.T) {
	last := position{term: 5, index: 6}
	for _, test := range []struct {
		packet
		released string
	}{
		{packet{kind: kindHello, nonce: 4, hello: hello{held: 5, brief: true, entering: 6}}, "0101020405010603"},
		{packet{kind: kindOffer, nonce: 4, offer: offer{history: 7, term: 8, last: last, maker: 2}}, "04010204070805060203"},
		{packet{kind: kindExtent, nonce: 4, answer: answer{extent: extent{term: 7, commit: last, last: last, lineage: lineage{{history: 3, seed: 9}}}, phase: 8, running: true}}, "05010204070506050601020309080103"},
		{packet{kind: kindStatus, status: status{term: 4, stance: 1, last: last, sent: 7, echo: 8, sight: 2, unfit: true, outdated: true}}, "0301020401050605010001000100010001000e1002010103"},
	} {
		test.token, test.toToken, test.history = 1, 2, 3
		if now := hex.EncodeToString(test.encode()); !strings.HasPrefix(now, test.released) {
			t.Errorf("kind %d is written as %s, which does not begin with %s", test.kind, now, test.released)
		}
		bytes, _ := hex.DecodeString(test.released)
		if got, err := decodePacket(bytes); err != nil || !reflect.DeepEqual(*got, test.packet) {
			t.Errorf("%s is read as %+v, %v", test.released, got, err)
		}
	}
}
