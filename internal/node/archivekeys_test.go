package node

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

func TestAKeyEncryptsOnlyOnceNoNodeLacksIt(t *testing.T) {
	ring := func(digits ...string) *keyring.Ring {
		var text strings.Builder
		for _, digit := range digits {
			text.WriteString(strings.Repeat(digit, 64) + "\n")
		}
		r, err := keyring.Parse(text.String())
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	var peers peerKeys
	before, own, now := ring("a", "b"), ring("a", "b", "c"), time.Now()
	expect := func(when string, want *keyring.Ring) {
		t.Helper()
		ids, _ := peers.shared(now, own)
		keys := own.EncryptingWithLastOf(ids)
		if _, err := keys.Cipher(own.Newest(), "use"); keys.Newest() != want.Newest() || err != nil {
			t.Errorf("%s, it has %v, and the new key gives %v", when, keys, err)
		}
	}
	peers.hear(now, 1, own.IDs())
	peers.hear(now, 2, before.IDs())
	peers.hear(now, 3, nil)
	expect("while one lacks the new key", before)
	now = now.Add(keysLife / 2)
	expect("while that one restarts", before)
	peers.hear(now, 2, own.IDs())
	expect("once all have it", own)
	peers.hear(now, 4, before.IDs())
	expect("once one without it has returned", before)
	now = now.Add(keysLife)
	expect("once that has gone again", own)
}
