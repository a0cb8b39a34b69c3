package store

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestPanicInTheLoopEndsTheProcess(t *testing.T) {
	const inner = "CELLGATE_TEST_PANICS"
	if os.Getenv(inner) != "" {
		go (&store{pacer: newPacer()}).runLoop(t.Context()) // It has no pump, so its first round panics.
		time.Sleep(20 * time.Second)
		os.Exit(0)
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), inner+"=1", "GOMAXPROCS=2")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "(*store).runLoop") {
		t.Errorf("the process outlived the panic, or did not show it: %v\n%s", err, out)
	}
}
