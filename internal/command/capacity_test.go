package command

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

func TestCapacityFailsIfALossWouldNotFitOrIsUnknown(t *testing.T) {
	s := &admin.Status{Sites: []admin.Site{
		{Name: "a", IfLost: &admin.Loss{Fits: true}},
		{Name: "b", IfLost: &admin.Loss{Overloaded: []string{"store-a1"}}, Unabsorbed: 7},
	}}
	losses, err := lossesOf(s)
	if err != nil || checkLosses(losses[:1]) != nil {
		t.Fatalf("%+v, %v", losses, err)
	}
	var out strings.Builder
	printLosses(&out, losses)
	err = checkLosses(losses)
	if err == nil || !strings.HasSuffix(err.Error(), "site b") || !strings.Contains(out.String(), "NO, stores overloaded: 1, cells with no room for a third copy: 7") {
		t.Errorf("%v:\n%s", err, &out)
	}
	s.Sites[0].IfLost = nil
	if _, err := lossesOf(s); err == nil {
		t.Error("a view with no estimate passes")
	}
}
