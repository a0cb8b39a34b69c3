package backup_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAFeedTakesItsFlagsInAnyOrder(t *testing.T) {
	t.Parallel()
	url, want := unpack(t, "37f6551"), string(must(os.ReadFile("testdata/37f6551-entries.csv")))
	for _, line := range []string{"entries --follow --into DIR", "--into DIR --follow entries", "entries --follow DIR/cursor", "--follow DIR/cursor entries", "entries --follow=DIR/cursor"} {
		dir := t.TempDir()
		args := append(strings.Fields("export "+strings.ReplaceAll(line, "DIR", dir)), "--from", url)
		out := must(os.Create(filepath.Join(dir, "printed")))
		feed, rows := command(t.Context(), t, args...), out.Name()
		feed.Stdout = struct{ io.Writer }{out} // That takes a pipe.
		if strings.Contains(line, "--into") {
			rows = filepath.Join(dir, "000000000001.csv")
		}
		must(0, feed.Start())
		await(t, line, func() bool {
			text, _ := os.ReadFile(rows)
			return strings.Join(slices.Sorted(strings.Lines(string(text))), "") == want
		})
		if _, err := try(t, args...); err == nil || !strings.Contains(err.Error(), "another feed") {
			t.Errorf("%s: a second feed ends with %v", line, err)
		}
		must(0, feed.Process.Kill())
		_ = feed.Wait()
		must(0, out.Close())
	}
	for _, line := range []string{"entries --follow", "entries --into x", "entries --follow --into x --at 2027-01-08T07:41:42Z", "entries accounts", "entries accounts --into x --follow"} {
		if _, err := try(t, append([]string{"export", "--from", url}, strings.Fields(line)...)...); err == nil || !strings.Contains(err.Error(), "exit status 2") {
			t.Errorf("%s ends with %v", line, err)
		}
	}
}

func TestAFeedRefusesToPrintToAFile(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	out := must(os.Create(filepath.Join(dir, "printed")))
	defer out.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var said strings.Builder
	feed := command(ctx, t, "export", "entries", "--from", unpack(t, "37f6551"), "--follow", filepath.Join(dir, "cursor"))
	feed.Stdout, feed.Stderr = out, &said
	if _ = feed.Run(); feed.ProcessState.ExitCode() != 2 || !strings.Contains(said.String(), "--into FOLDER") {
		t.Errorf("it ends with %v: %s", feed.ProcessState, &said)
	}
	if len(must(os.ReadDir(dir))) != 1 || must(out.Stat()).Size() != 0 {
		t.Error("it has written rows or a cursor")
	}
}
