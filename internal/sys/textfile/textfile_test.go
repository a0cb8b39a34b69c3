package textfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestJSONIsReadAsMeantOrRefusedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		`{"ns":7}`:               "",
		"\ufeff{\"ns\":\r\n7}\n": "",
		"\xff\xfe{\x00\"\x00n\x00s\x00\"\x00:\x007\x00}\x00": "",
		" \n":                    "f: the file is empty",
		"{\"ns\":1,\n\"ns\":7}":  `f:2: "ns" is given twice`,
		"{\"ns\":1,\n\"NS\":7}":  `f:2: "NS" is given twice`,
		"{\n\n\"sn\":7}":         `f:3: unknown field "sn"`,
		"{\n\"ns\":7,}":          "f:2: this is not JSON",
		"{\n// note\n\"ns\":7}":  "f:2: this is not JSON",
		"{\"ns\":7}\n{\"ns\":8}": "f:2: this is not JSON",
		"{\"ns\":\n7":            "f:2: this is not JSON",
		"{\n\"ns\":\"7\"}":       "f:2: json: ",
	} {
		path := filepath.Join(t.TempDir(), "f")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var got struct {
			Wait time.Duration `json:"ns"`
		}
		err := ReadJSON(path, &got)
		if want == "" && (err != nil || got.Wait != 7) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q gave %d, %v; want %q", text, got.Wait, err, want)
		}
	}
}
