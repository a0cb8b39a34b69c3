package history

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// falseProof is how proves fails for a place that lacks an object. An operator may remove the only other place on that proof.
const falseProof = `a is proven, and has`

func TestAPlaceThatComesBackWithOnlyAManifestIsFilled(t *testing.T) {
	if knownbug.Shows(t, falseProof) {
		return
	}
	simulate(t, month, 4, func(_ *testing.T, r *rig) {
		r.configure(month, "b")
		r.proves(2*time.Second, "b")
		r.buckets["a"].set(lose(r.part(2)))
		r.configure(month, "b", "a")
		r.proves(5*time.Second, "b", "a")
	})
}

func TestTheAuditThatALossBeginsOutlastsARestart(t *testing.T) {
	if knownbug.Shows(t, falseProof) {
		return
	}
	const volumes = 12
	simulate(t, month, volumes, func(t *testing.T, r *rig) {
		a := r.buckets["a"]
		for i := range volumes {
			a.set(lose(r.part(i)))
		}
		a.set(func(b *bucket) { b.delay = 10 * time.Millisecond })
		if err := r.read(0); err != nil {
			t.Fatal(err)
		}
		for limit := time.Now().Add(time.Minute); r.Mended.Load() == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatal("the first loss is not repaired")
			}
		}
		r.start()
		r.proves(10*time.Second, "a", "b")
	})
}

func TestALossInAPlaceThatTakesNoWritesOutlastsARestart(t *testing.T) {
	if knownbug.Shows(t, falseProof) {
		return
	}
	simulate(t, month, 1, func(t *testing.T, r *rig) {
		r.buckets["a"].set(lose(r.part(0)))
		r.buckets["a"].set(func(b *bucket) { b.readOnly = true })
		if err := r.read(0); err != nil {
			t.Fatal(err)
		}
		r.proves(5*time.Second, "b")
		r.start()
		r.proves(5*time.Second, "b")
	})
}
