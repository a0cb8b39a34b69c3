package node

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestAStalledLogKeepsItsFirstLinesWholeAndCountsTheRest(t *testing.T) {
	const lineBytes, lines = 1024, 3000
	r, w := io.Pipe()
	q := NewLogQueue(w)
	for i := range lines {
		fmt.Fprintf(q, "%0*d\n", lineBytes-1, i)
	}
	kept := maxQueuedLogBytes / lineBytes
	if got := q.dropped.Load(); got != uint64(lines-kept) {
		t.Errorf("%d lines were dropped, want %d", got, lines-kept)
	}
	log := bufio.NewScanner(r)
	for i := range kept {
		if !log.Scan() || log.Text() != fmt.Sprintf("%0*d", lineBytes-1, i) {
			t.Fatalf("line %d is %q", i, log.Text())
		}
	}
	fmt.Fprintln(q, "later")
	if !log.Scan() || log.Text() != "later" {
		t.Errorf("after the stall came %q", log.Text())
	}
}
