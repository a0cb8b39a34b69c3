// Package knownbug marks a test as expected to fail, for a bug that is still open.
//
// Write the test as it will stand once the bug is fixed, and begin it with
//
//	if knownbug.Shows(t, `words of the failure`) {
//		return
//	}
//
// Then name the test, in backquotes, in the README's "Known issues" if the bug can lose writes or
// keep a cell from serving, and otherwise in docs/known-issues.md. With the fix, remove both.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// inner, in the environment, lets the body of a marked test run. Set it to see a failure in full.
const inner = "CELLGATE_RUN_KNOWN_BUGS"

// Shows runs the calling test in a second process, where it returns false so that the body runs.
// In the first it returns true, having failed the test unless the body failed with output that
// matches the regular expression symptom. So a fix, or a failure for another reason, is noticed.
func Shows(t testing.TB, symptom string) bool {
	t.Helper()
	if os.Getenv(inner) != "" {
		return false
	}
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=1h", "-test.run="+strings.Join(levels, "/"))
	cmd.Env = append(os.Environ(), inner+"=1")
	out, err := cmd.CombinedOutput()
	switch found := regexp.MustCompile(symptom).Find(out); {
	case err == nil && strings.Contains(string(out), "--- SKIP: "+t.Name()+" "):
		t.Skipf("%s", out)
	case err == nil:
		t.Errorf("the known bug did not show; if it is fixed, remove this mark and its line in the known issues\n%s", out)
	case found == nil:
		t.Errorf("failed, but not with %q: %v\n%s", symptom, err, out)
	default:
		t.Logf("failed as expected: %s", found)
	}
	return true
}
