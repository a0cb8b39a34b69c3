package load

import (
	"math"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

func TestMixes(t *testing.T) {
	const draws, users = 200_000, 1_000_000
	for workload, want := range map[Workload]struct {
		ops [history.Notice]float64
		// top is the share of the first 1,000 users, from the integral of rank^-skew.
		top float64
	}{
		Reference: {[...]float64{0.70, 0.10, 0.03, 0.03, 0.14}, 0.02 + 0.98*0.060},
		Peers:     {[...]float64{0.70, 0, 0.30, 0, 0}, 0.483},
	} {
		g := newGenerator(&Options{Workload: workload, Users: users, Seed: 1})
		var ops [history.Notice]float64
		var top float64
		for range draws {
			j := g.next(0)
			ops[j.Op] += 1.0 / draws
			if j.Account < history.Users.Account(1000) {
				top += 1.0 / draws
			}
			if j.Account >= history.Users.Account(users) || j.Account == j.Other {
				t.Fatalf("drew %+v", j)
			}
		}
		for op := range ops {
			if math.Abs(ops[op]-want.ops[op]) > 0.005 || math.Abs(top-want.top) > 0.005 {
				t.Fatalf("%s: shares are %.3f and %.3f, want %v", workload, ops, top, want)
			}
		}
	}
}
