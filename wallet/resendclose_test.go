package wallet

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// Two missing requests that cancel out leave no advance to hold the close back.
func TestRequestsThatAreFoundAfterAResentCloseAreMade(t *testing.T) {
	if knownbug.Shows(t, "got 2, want 0") {
		return
	}
	tr := newTrade(t, 0)
	bob := tr.homes[1].fund(0, 0)
	restored := tr.restored()
	tr.request(deposit(bob, "in", 5))
	tr.request(withdraw(bob, "out", 5))
	_, err := restored.resend("1", tr.request(setStatus(bob, "close", StatusClosed)))
	must(t, err)
	used := map[string]int{}
	follow(t, restored, tr.sales, used)
	equal(t, used["lost"], 0)
}
