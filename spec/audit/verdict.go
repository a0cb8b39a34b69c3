package audit

// With two standbys, both may refuse at once, over different tables. The home follows up one refusal.
// This small model has the steps that lead from there to a copy standing down.

// verdict has three copies, the home first, and two entries. Entry k, counting from 1, rests on table k alone.
type verdict struct {
	// wrongAt has, by entry, the copy whose table is wrong, or nobody.
	wrongAt [3]int
	// taken and refused are, by standby, the last entry that it has taken and the one that it refuses, or zero.
	taken, refused [3]int
	// heard is the standby whose refusal the home follows up, or zero.
	heard     int
	upheld    bool
	stoodDown [3]bool
}

const nobody = 3

func (m model) verdictSteps(v verdict, visit func(verdict)) {
	try := func(enabled bool, step func(*verdict)) {
		if next := v; enabled && !v.stoodDown[0] {
			step(&next)
			visit(next)
		}
	}
	for i := 1; i <= 2; i++ {
		try(v.refused[i] == 0 && v.taken[i] < 2, func(v *verdict) {
			if k := v.taken[i] + 1; v.wrongAt[k] == 0 || v.wrongAt[k] == i {
				v.refused[i] = k
			} else {
				v.taken[i] = k
			}
		})
		// A home passes over a refusal of what has been acknowledged.
		try(v.heard == 0 && v.refused[i] != 0 && (v.refused[i] > v.taken[3-i] || m.has(eitherRefuses)), func(v *verdict) { v.heard = i })
		try(v.upheld && v.refused[i] != 0 && !v.stoodDown[i] && (v.heard == i || !m.has(upheldRefuser)), func(v *verdict) { v.stoodDown[i] = true })
	}
	try(v.heard != 0 && !v.upheld, func(v *verdict) { // The home audits that entry's table.
		v.upheld = v.wrongAt[v.refused[v.heard]] != 0
		v.stoodDown[0] = !v.upheld
	})
}

// just says whether only wrong copies have stood down, and a refusal has led to that or still can.
func (m model) just(v verdict) bool {
	ends := v.refused == [3]int{}
	for i, down := range v.stoodDown {
		if down && v.wrongAt[1] != i && v.wrongAt[2] != i {
			return false
		}
		ends = ends || down
	}
	m.verdictSteps(v, func(verdict) { ends = true })
	return ends
}
