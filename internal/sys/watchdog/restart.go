package watchdog

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"syscall"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

// verdictsVariable carries verdicts through a Restart, which so needs no disk.
const verdictsVariable = "CELLGATE_VERDICTS"

// Restart replaces the process by a new one with the same id and arguments, so it needs no supervisor. To its files
// and its peers that is a crash. If it fails, the process exits. So it does if ctx has ended, since the new one would not know that it is to stop.
func Restart(ctx context.Context, verdicts []quarantine.Verdict) {
	c := codec.WireWriter(nil)
	codeVerdicts(&c, &verdicts)
	program, err := os.Executable()
	err = cmp.Or(ctx.Err(), err)
	if err == nil {
		err = os.Setenv(verdictsVariable, hex.EncodeToString(c.Buffer()))
	}
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	fmt.Fprintln(os.Stderr, "not starting again:", err)
	os.Exit(1)
}

// Inherited returns the verdicts that Restart was given, if that has started this process.
func Inherited() (verdicts []quarantine.Verdict, _ error) {
	text, err := hex.DecodeString(os.Getenv(verdictsVariable))
	if err == nil && len(text) > 0 {
		c := codec.WireReader(text)
		codeVerdicts(&c, &verdicts)
		err = c.Done()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not for people to set: %w", verdictsVariable, err)
	}
	return verdicts, nil
}

func codeVerdicts(c *codec.Coder, verdicts *[]quarantine.Verdict) {
	codec.Slice(c, verdicts, quarantine.MaxCalls, quarantine.CodeVerdict)
}
