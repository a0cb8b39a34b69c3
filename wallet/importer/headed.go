package importer

// headedGroups reads rows as groups that each begin with their subtotal, for as long as they fit that.
type headedGroups struct {
	heads []row
	// head began the group that is still short of it, or has no balance. group adds up the rows since.
	head  row
	group tally
	// total adds up the heads. large counts the groups of leastTerms or more.
	total  tally
	large  int
	broken bool
}

func (h *headedGroups) add(r row) {
	if h.head.Balance == 0 {
		h.head, h.group = r, tally{}
		return
	}
	h.broken = h.broken || h.group.terms == 0 && alike(h.head.ID, r.ID)
	h.group.add(r)
	if h.group.sum != h.head.Balance {
		return
	}
	if len(h.heads) < maxProblems {
		h.heads = append(h.heads, h.head)
	}
	if h.group.terms >= leastTerms {
		h.large++
	}
	h.total.add(h.head)
	h.head = row{}
}

// fit reports whether several groups make up all the rows, but for a grand total at the end. One that stood
// above them is given, or else zero.
func (h *headedGroups) fit(grandTotal int64) bool {
	whole := h.head.Balance == 0 || h.group.terms == 0 && h.head.Balance == h.total.sum
	return whole && !h.broken && h.large > 1 && (grandTotal == 0 || grandTotal == h.total.sum)
}
