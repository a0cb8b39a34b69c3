package archive

import (
	"crypto/sha1" //nolint:gosec // It names the cached token.
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// emptyHome leaves a process no keys but those in the folder that it returns.
func emptyHome(t *testing.T) string {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	home := t.TempDir()
	t.Setenv("HOME", home)
	must(0, os.MkdirAll(filepath.Join(home, ".aws", "sso", "cache"), 0o700))
	return filepath.Join(home, ".aws")
}

// noNetwork fails the test in place of making a call.
type noNetwork struct{ *testing.T }

func (t noNetwork) RoundTrip(r *http.Request) (*http.Response, error) {
	t.Error("a call was made to", r.URL.Host)
	return nil, errors.ErrUnsupported
}

func TestProfileRunsNoProgramAndCallsNoPortal(t *testing.T) {
	usual := http.DefaultClient.Transport
	http.DefaultClient.Transport = noNetwork{t}
	defer func() { http.DefaultClient.Transport = usual }()
	for _, file := range []string{"credentials", "config"} {
		dir := emptyHome(t)
		ran, token := filepath.Join(dir, "ran"), fmt.Sprintf("%s/sso/cache/%x.json", dir, sha1.Sum([]byte("start"))) //nolint:gosec // As above.
		must(0, os.WriteFile(token, []byte(`{"accessToken": "made-up", "expiresAt": "2999-01-01T00:00:00Z"}`), 0o600))
		for _, profile := range []string{"credential_process = touch " + ran, "sso_start_url = start\nsso_region = invalid/\nsso_account_id = 1\nsso_role_name = role"} {
			must(0, os.WriteFile(filepath.Join(dir, file), []byte("[default]\n"+profile), 0o600))
			_, err := openBucket("s3://bucket?endpoint=http://127.0.0.1:1")
			if _, absent := os.Stat(ran); absent == nil || err == nil || !strings.Contains(err.Error(), "no S3 keys") {
				t.Errorf("%q in %s gives %v, and the program's file %v", profile, file, err, absent)
			}
		}
	}
}

func TestKeysAreReadFromAFileAsPeopleSaveIt(t *testing.T) {
	const clean = "[other]\naws_access_key_id = wrong\n\n[ledger]\naws_access_key_id = id\naws_secret_access_key = s/e+c#r;et=\n"
	path := filepath.Join(emptyHome(t), "credentials")
	t.Setenv("AWS_PROFILE", "ledger")
	for _, text := range []string{
		clean, "\ufeff" + clean, strings.TrimSpace(clean), strings.ReplaceAll(clean, "\n", " \r\n"), strings.ReplaceAll(clean, " = ", "="),
		strings.ReplaceAll(clean, "\n", "\r"), strings.ReplaceAll(clean, "aws_access_key_id", "AWS_ACCESS_KEY_ID"),
		"# keys\n" + strings.ReplaceAll(clean, "= id", "= id # new"), must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)),
	} {
		must(0, os.WriteFile(path, []byte(text), 0o600))
		if keys, err := (storedKeys{}).Retrieve(); err != nil || keys.AccessKeyID != "id" || keys.SecretAccessKey != "s/e+c#r;et=" {
			t.Errorf("%q gives %+v, %v", text, keys, err)
		}
	}
	for text, cause := range map[string]string{
		"": "no line [ledger]", "[ledger]\naws_secret_access_key = hunter2": "no value for aws_access_key_id", "[ledger]\naws_access_key_id = id\nhunter2": "NAME = VALUE",
	} {
		must(0, os.WriteFile(path, []byte(text), 0o600))
		if _, err := (storedKeys{}).Retrieve(); err == nil || !strings.Contains(err.Error(), path) || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
