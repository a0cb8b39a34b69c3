package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestADroppedCreditGoesBackToItsPayer(t *testing.T) {
	t.Setenv(walletVariable, "1")
	r := newRigOf(t, "")
	gateway, sound := r.gatewayAt("a"), "bo"
	for i := 0; cellgate.CellOf(sound) != cellgate.CellOf("cursed"); i++ {
		sound = fmt.Sprint("bo-", i)
	}
	for _, id := range []string{"ada", sound, "cursed"} {
		r.want(gateway, "/v1/accounts/"+id, put, "", 201, id)
	}
	r.want(gateway, "/v1/accounts/ada/deposits", "in", `{"amount":100}`, 200, "100")
	pay := func(key, to string, amount int) {
		r.want(gateway, "/v1/accounts/ada/transfers", key, fmt.Sprintf(`{"to":%q,"amount":%d}`, to, amount), 200, key)
	}
	shows := func(path, part string) {
		r.await(path+" shows "+part, func() bool {
			_, answer := r.ask(gateway, "/v1/accounts/"+path, "", "")
			return strings.Contains(answer, part)
		})
	}
	// All three wait, and so travel in one batch.
	home := r.status().Cells[cellgate.CellOf("cursed")].Home
	if r.status().Cells[cellgate.CellOf("ada")].Home != home {
		r.must(r.lab.Pause("store-" + home + "1"))
	}
	pay("before", sound, 1)
	pay("bad", "cursed", 10)
	pay("after", sound, 2)
	r.must(r.lab.Resume("store-" + home + "1"))
	r.await("status names the credit", func() bool { return strings.Contains(r.finding(), "ada to cursed with key bad") })
	shows("ada/transfers/before", "completed")
	r.want(gateway, "/v1/accounts/ada/transfers/bad", "", "", 200, "pending")

	if out, err := r.command("quarantine", "drop", "1"); err != nil || !strings.Contains(out, "goes back to its sender") {
		t.Fatalf("%v: %s", err, out)
	}
	shows("ada/transfers/bad", `"status":"returned","reason":"quarantined"`)
	shows("ada/transfers/after", "completed")
	for id, balance := range map[string]int{"ada": 97, sound: 3, "cursed": 0} {
		r.want(gateway, "/v1/accounts/"+id, "", "", 200, fmt.Sprintf(`"balance":%d,`, balance))
	}
	r.await("verify passes", func() bool { _, err := r.command("verify"); return err == nil })
	if hit, finding := r.hits(cell.RoleStore), r.finding(); hit != 1 || finding != "" {
		t.Errorf("%d stores were hit: %s", hit, finding)
	}
}
