package clock

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryKeepsItsBeatAndEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 55*time.Second)
		defer stop()
		began := time.Now()
		var at []int
		for range Every(ctx, 10*time.Second) {
			at = append(at, int(time.Since(began).Seconds()))
			if len(at) == 1 || len(at) == 4 {
				time.Sleep(25 * time.Second)
			}
		}
		if want := []int{10, 35, 40, 50}; !slices.Equal(at, want) {
			t.Errorf("it ran at %v s, want %v", at, want)
		}
	})
}
