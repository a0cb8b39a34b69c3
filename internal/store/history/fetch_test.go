package history

import (
	"context"
	"testing"
)

// waitingMiss ends when its channel is closed.
type waitingMiss chan struct{}

func (m waitingMiss) Fetch(context.Context) error { <-m; return nil }
func (waitingMiss) ReadsEveryVolume() bool        { return false }

func TestReadsAheadAtADeadPlaceDelayNoOther(t *testing.T) {
	f, dead, sound := NewFetcher(), make(waitingMiss), make(waitingMiss)
	defer f.Close()
	defer close(dead)
	close(sound)
	for i := range maxFetching + 1 {
		if started := f.StartAhead(dead, func(error) {}); started != (i < maxFetching) {
			t.Fatalf("for read %d, started is %v", i, started)
		}
	}
	done := make(chan error, 1)
	if !f.Start(sound, func(err error) { done <- err }) || <-done != nil {
		t.Error("a caller's read has failed")
	}
}
