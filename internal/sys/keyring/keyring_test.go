package keyring

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var older, newer = strings.Repeat("ab", keyBytes), strings.Repeat("cd", keyBytes)

func load(t *testing.T, text string) (*Ring, error) {
	path := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestTheLastKeyEncryptsAndAllDecrypt(t *testing.T) {
	first, _ := Parse(older)
	both, _ := Parse(older + "\n" + newer)
	sealer, err := first.Cipher(first.Newest(), "one use")
	if err != nil || first.Newest() == both.Newest() {
		t.Fatal(first, both, err)
	}
	nonce := make([]byte, sealer.NonceSize())
	sealed := sealer.Seal(nil, nonce, []byte("text"), nil)
	for use, works := range map[string]bool{"one use": true, "another": false} {
		opener, _ := both.Cipher(first.Newest(), use)
		if text, err := opener.Open(nil, nonce, sealed, nil); (string(text) == "text") != works {
			t.Errorf("%s gave %q, %v", use, text, err)
		}
	}
	for _, r := range []*Ring{nil, first} {
		if _, err := r.Cipher(both.Newest(), ""); !errors.Is(err, ErrNoKey) {
			t.Errorf("%v gave %v", r, err)
		}
	}
	if text := fmt.Sprintf("%v %#v %x", both, both, both); strings.Contains(text, "abab") || strings.Contains(text, "171") {
		t.Errorf("it prints as %s", text)
	}
}

func TestAFileAsPeopleSaveItGivesTheSameKeys(t *testing.T) {
	clean := older + "\n" + newer + "\n"
	want, _ := Parse(clean)
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for _, text := range []string{
		wide, "\ufeff" + clean, strings.ToUpper(clean), strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"),
		"# keys\n\n\t" + older + " # until May\n\u00a0" + newer,
	} {
		if r, err := load(t, text); err != nil || r.Newest() != want.Newest() || len(r.keys) != 2 {
			t.Errorf("%q gave %v, %v", text, r, err)
		}
	}
}

func TestAnErrorNamesTheLineAndNotTheKey(t *testing.T) {
	for text, want := range map[string]string{
		"": "no key", "# " + older: "no key", older[2:]: "line 1", older + "\n\n" + older + newer: "line 3", older + "\n\"" + older + `"`: "line 2",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "abab") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(older + " # a comment\n" + newer)
	f.Fuzz(func(t *testing.T, text string) {
		if r, err := Parse(text); err == nil {
			if _, err := r.Cipher(r.Newest(), ""); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestAnyPartOfATextDecryptsAlone(t *testing.T) {
	r, _ := Parse(strings.Repeat("a", 64))
	plain := strings.Repeat("0123456789", 9)
	text := []byte(plain)
	if err := r.XOR(r.Newest(), "use", 0, text); err != nil || strings.Contains(string(text), "0123") {
		t.Fatalf("%q, %v", text, err)
	}
	for offset := range text {
		for use, same := range map[string]bool{"use": true, "another": false} {
			part := append([]byte{}, text[offset:]...)
			if err := r.XOR(r.Newest(), use, offset, part); err != nil || (string(part) == plain[offset:]) != same {
				t.Errorf("from %d, for %q: %q, %v", offset, use, part, err)
			}
		}
	}
}
