package importer

import "slices"

// A report may have a sum and a count above its body, and again beneath it. Each hides the others from a
// comparison with all rows. So the ends are set aside, in every way, and must then all describe what is left.

// endRows is the most that is set aside at one end: a sum and a count.
const endRows = 2

// frame has the rows with a balance at both ends of a file.
type frame struct {
	top, bottom []row
	// bodies[i] has read the rows from top[i] on, but for those in bottom.
	bodies [endRows + 1]body
	// read counts the rows that have left bottom.
	read int
}

func (f *frame) add(r row) {
	if len(f.top) < endRows {
		f.top = append(f.top, r)
	}
	f.bottom = append(f.bottom, r)
	if len(f.bottom) > endRows {
		f.shift()
	}
}

// shift moves a row from the bottom into the bodies.
func (f *frame) shift() {
	f.read++
	for i := range min(f.read, len(f.bodies)) {
		f.bodies[i].add(f.bottom[0])
	}
	f.bottom = slices.Delete(f.bottom, 0, 1)
}

// found returns the sums and counts of a file that has this many rows in all. It uses the frame up.
func (f *frame) found(rows int64) (sums, counts []row) {
	for ; ; f.shift() {
		for i := min(f.read, len(f.bodies)) - 1; i >= 0; i-- {
			b := &f.bodies[i]
			for _, as := range b.readings() {
				accounts := rows - int64(i+len(f.bottom)+as.groups)
				above, countAbove, okAbove := describe(f.top[:i], b.first, as.accounts, accounts)
				below, countBelow, okBelow := describe(f.bottom, b.last, as.accounts, accounts)
				sums, counts = slices.Concat(above, as.subtotals, below), slices.Concat(countAbove, countBelow)
				// Without a sum at an end, it takes a count of many, and subtotals or a second count.
				if okAbove && okBelow && (len(above)+len(below) > 0 || len(counts) > 0 && len(sums)+len(counts) > 1 && accounts >= manyTerms) {
					return sums, counts
				}
			}
		}
		if len(f.bottom) == 0 {
			return nil, nil
		}
	}
}

// describe reports whether the rows at one end are just the sum of the accounts, their count, both or none.
func describe(end []row, beside row, accounts tally, n int64) (sum, count []row, ok bool) {
	for _, r := range end {
		switch {
		case sum == nil && accounts.matches(r, beside.ID):
			sum = []row{r}
		case count == nil && r.Balance == n && !alike(r.ID, beside.ID):
			count = []row{r}
		default:
			return nil, nil, false
		}
	}
	return sum, count, true
}

// body reads rows as accounts alone, and as groups with subtotals above or beneath them.
type body struct {
	first, last row
	all         tally
	headed      headedGroups
	// feet has the rows that add up those since the one before, and footed their total. group has the rows since the last.
	feet          []row
	footed, group tally
}

func (b *body) add(r row) {
	if b.all.terms == 0 {
		b.first = r
	}
	b.all.add(r)
	b.headed.add(r)
	if b.group.matches(r, b.last.ID) {
		if len(b.feet) < maxProblems {
			b.feet = append(b.feet, r)
		}
		b.footed.add(r)
		b.group = tally{}
	} else {
		b.group.add(r)
	}
	b.last = r
}

// reading is one way to part a body into accounts and subtotals.
type reading struct {
	accounts tally
	// subtotals has the first few of groups.
	subtotals []row
	groups    int
}

func (b *body) readings() []reading {
	grouped := func(subtotals []row, total tally) reading {
		return reading{tally{total.sum, b.all.terms - total.terms}, subtotals, total.terms}
	}
	all := []reading{{accounts: b.all}}
	if b.headed.head.Balance == 0 && b.headed.fit(0) {
		all = append(all, grouped(b.headed.heads, b.headed.total))
	}
	if b.group.terms == 0 && b.footed.terms > 1 {
		all = append(all, grouped(b.feet, b.footed))
	}
	return all
}
