package main

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// script runs shell commands that call a lab. Each of their lines of output must match the next of want.
func script(t *testing.T, l *lab.Lab, commands string, want ...string) {
	t.Helper()
	info, err := l.Info()
	noError(t, err)
	shell := exec.CommandContext(t.Context(), "sh", "-ec", commands)
	shell.Env = append(os.Environ(), "GATEWAY="+info.Gateways()[0].URL, "TOKEN="+info.Token, "ADMIN_TOKEN="+info.AdminToken)
	out, err := shell.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	if err != nil || len(lines) != len(want) {
		t.Fatalf("got %d lines and the error %v, want %d lines:\n%s", len(lines), err, len(want), out)
	}
	for i, line := range lines {
		if !regexp.MustCompile(want[i]).MatchString(line) {
			t.Errorf("line %d is %s, want %s", i+1, line, want[i])
		}
	}
}

func TestThePaymentRecipesWorkAndOutliveARestore(t *testing.T) {
	needTools(t, "curl", "jq")
	blocks := shellBlock.FindAllStringSubmatch(readPage(t, "docs/payments.md"), -1)
	prelude, recipes := blocks[0][1], ""
	for _, block := range blocks {
		recipes += block[1]
	}
	l, archive := labtest.Up(t, lab.Options{}), "file://"+t.TempDir()
	o := operator{t, l.Dir()}
	o.types("backup start --to "+archive, 0, "")
	script(t, l, recipes,
		`"ann".*"KES"`, `"shop"`, `"platform"`, `"balance":5000`, `"KES","pending_cells":0`,
		`"status":"open","seconds_left":604800`, `"balance":3200.*} completed$`, `"captured":1800,"status":"captured"`,
		`"guest"`, `"balance":1000`, `"amount":600`, `"partial":true`, `"amount":800,"captured":400,"status":"open","seconds_left":172800`,
		`"spendable":700,"credit_limit":500,"daily_limit":1000`, `"limit_exceeded"`, `"balance":-300.*"force":true`,
		`"pocket":"usd"`, `"balance":20`, `"move_out".*"to_amount":1300`, `"guest","balance":1000.*"held":400.*"usd","balance":10,`,
		`"reference":"order 7".*} completed$`, `"balance":2170.*"refund_of":2,"caller":"wallet"} completed$`,
		`^{"key":"cart-9","status":"completed",.*} completed$`, `"wages-1","status":"completed"`, `"status":"completed"},.*"status":"returned","reason":"account_not_found"}\]`,
		`^{"entries":\[{"version":2,"kind":"transfer_in","amount":10,[^{]*"key":"cart-9"[^{]*"leg":2,[^{]*$`,
		`^{"entries":\[{"version":1,.*"version":4,"kind":"transfer_in","amount":600`,
		`"status":"frozen"`, `"amount":-2800.*"override":true`, `"status":"closed"`)
	script(t, l, prelude+`call POST shop/holds week '{"amount":70,"seconds":604800}'; call POST shop/holds brief '{"amount":100,"seconds":8}'`, `"open"`, `"open"`)
	o.types("backup stop", 0, "")
	noError(t, l.Down())

	for table, row := range map[string]string{"totals": `"KES",3200,570,0,3200`, "accounts-full": `"ann",0,8,"KES","closed",0,0`, "activity": `"ann",0,"hold_captured",0,0,"auth-1"`,
		"pockets": `"guest","usd",10,2,"USD"`, "pocket-entries": `"guest","usd",2,"move_out",-10`} {
		out, err := exec.CommandContext(t.Context(), labtest.Binary(t), "export", table, "--from", archive).CombinedOutput()
		if err != nil || !strings.Contains(string(out), row) {
			t.Errorf("%s lacks %s: %v\n%s", table, row, err, out)
		}
	}

	l = labtest.Up(t, lab.Options{})
	o = operator{t, l.Dir()}
	o.types("restore --from "+archive, 0, "")
	script(t, l, prelude+`
		for second in $(seq 30); do call GET shop/holds/brief | grep '"expired"' && break; sleep 1; done
		call GET shop
		call POST shop/transfers more '{"to":"ann","amount":401,"refund_of":2}'
		call POST shop/transfers rest '{"to":"ann","amount":400,"refund_of":2}' "$wait"
		call GET shop/transfers/rest
		call PUT new
		call POST guest/withdrawals again '{"amount":1}'`,
		`"expired"`, `"held":70,"available":2090`, `"over_refund"`, `} returned$`, `"reason":"account_closed"`, `"currency":"KES"`, `"limit_exceeded"`)
	o.retypes("verify", 0, `Owed +3200 KES = 6000 paid in - 4100 paid out \+ 1300 bought - 0 sold`)
}
