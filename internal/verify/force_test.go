package verify_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/verify"
	"github.com/ferrowise/cellgate/wallet/service"
)

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came true that ", what)
		}
	}
}

// leaderStatus outlasts an election.
func leaderStatus(t *testing.T, client *admin.Client) (s *admin.Status) {
	await(t, "a leader answers", func() bool {
		var err error
		s, err = client.LeaderStatus(t.Context())
		return err == nil
	})
	return s
}

// insist makes a change that may be made twice, and outlasts an election.
func insist(t *testing.T, client *admin.Client, request failover.Request) {
	await(t, "the leader takes a "+string(request.Op), func() bool {
		_, err := client.Change(t.Context(), admin.Change{Request: request})
		return err == nil
	})
}

// write sends a request to the gateway at site d until it succeeds.
func write(t *testing.T, l *lab.Lab, method, path, key, body string) {
	info := must(l.Info())
	gateway := info.Nodes[slices.IndexFunc(info.Nodes, func(n lab.Node) bool { return n.Name == "gateway-d1" })]
	await(t, method+" "+path+" succeeds", func() bool {
		req := must(http.NewRequestWithContext(t.Context(), method, gateway.URL+"/v1/accounts/"+path, strings.NewReader(body)))
		req.Header.Set("Authorization", "Bearer "+info.Token)
		if key != "" {
			req.Header.Set("Idempotency-Key", key)
		}
		resp, err := http.DefaultClient.Do(req)
		return err == nil && resp.Body.Close() == nil && resp.StatusCode/100 == 2
	})
}

// fund pays 1,000 to an account whose cell is at sites a, b and c, and waits until all three have that.
func fund(t *testing.T, l *lab.Lab, client *admin.Client) (account string, id cell.ID) {
	cells := must(client.Status(t.Context())).Cells
	for i := 0; account == "" || cells[id].Home+cells[id].Standby+cells[id].Spare != "abc"; i++ {
		account = fmt.Sprint("u", i)
		id = cell.Of(account)
	}
	write(t, l, http.MethodPut, account, "", "")
	write(t, l, http.MethodPost, account+"/deposits", "pay", `{"amount":1000}`)
	await(t, "the spare has the deposit", func() bool {
		copies := must(client.Status(t.Context())).Cells[id].Copies
		return len(copies) == 3 && !slices.ContainsFunc(copies, func(c admin.Copy) bool { return c.Last.Position < 3 })
	})
	return account, id
}

func force(t *testing.T, client *admin.Client, id cell.ID) {
	await(t, "the force is accepted", func() bool {
		request := failover.Request{Op: failover.OpForce, Cell: &id, ConfirmStopped: true}
		shown, err := client.Change(t.Context(), admin.Change{Request: request, DryRun: true})
		if err == nil {
			request.Keeps = shown.Keeps
			_, err = client.Change(t.Context(), admin.Change{Request: request})
		}
		if err != nil && !admin.HasCode(err, string(failover.CodeNotNow)) {
			t.Fatal(err)
		}
		return err == nil
	})
}

func payments(lost *verify.Losses) (rows []string) {
	for _, w := range lost.Forces[0].Writes {
		rows = append(rows, strings.ReplaceAll(fmt.Sprintf("%s %s %s", w["account"], w["key"], w["amount"]), `"`, ""))
	}
	return rows
}

// A standby that began with a tail has no entry for an earlier write, like one that has trimmed it.
func TestALostWriteIsListedAfterItsEntryIsTrimmed(t *testing.T) {
	loseTrimmedWrites(t, lab.Options{Stores: 1, Gateways: 1}, func(cell.ID, int) {})
}

// The force goes back to before two periods, which the old pair had sent cold. The cell then uses their numbers again.
func TestALostWriteIsListedAfterItHasGoneCold(t *testing.T) {
	long.Test(t)
	place := t.TempDir()
	options := lab.Options{Stores: 1, Gateways: 1, HistoryLocal: time.Second, HistoryAt: []string{"file://" + place}}
	l := loseTrimmedWrites(t, options, func(id cell.ID, volumes int) {
		await(t, "the writes have a volume", func() bool {
			return len(must(filepath.Glob(filepath.Join(place, fmt.Sprintf("%03d", id), "*", "000000-*")))) >= volumes
		})
		time.Sleep(2 * time.Second) // The copies drop their rows meanwhile. The test holds either way.
	})
	if r := run(t, l); len(r.Differing)+len(r.ColdDamage)+len(r.Books.Problems) > 0 || r.Counted != cell.Count {
		t.Errorf("after the force, %d cells are counted; differing %+v, cold damage %+v, problems %+v, moving %+v", r.Counted, r.Differing, r.ColdDamage, r.Books.Problems, r.Moving)
	}
}

// loseTrimmedWrites calls age after each batch of writes, which it counts.
func loseTrimmedWrites(t *testing.T, options lab.Options, age func(id cell.ID, batch int)) *lab.Lab {
	l := labtest.Up(t, options)
	client := must(l.Admin())
	defer client.Close()
	do := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	account, id := fund(t, l, client)
	now := func() admin.Cell { return leaderStatus(t, client).Cells[id] }
	// The cell moves only when it is released, so that a stall of the machine cannot change which stores have what.
	hold := func() {
		insist(t, client, failover.Request{Op: failover.OpHold, Cell: &id, Failover: true, For: time.Hour, Reason: "only the test's faults"})
	}
	release := func() { insist(t, client, failover.Request{Op: failover.OpRelease}) }
	// Only then does every cell have two whole copies, of which the next fault leaves one.
	awaitServing := func() {
		await(t, "every cell serves without the lost stores", func() bool {
			s := leaderStatus(t, client)
			return s.Count(cell.Serving) == cell.Count && s.CheckCells() == nil
		})
	}
	hold()
	age(id, 1)
	do(l.Kill("store-c1"))
	write(t, l, http.MethodPost, account+"/withdrawals", "atm-1", `{"amount":100}`)
	write(t, l, http.MethodPost, account+"/withdrawals", "atm-2", `{"amount":200}`)
	age(id, 2)
	await(t, "the base has left the spare behind", func() bool { lag := now().SpareLag; return lag.Entries >= 2 && lag.Millis > 1500 })
	awaitServing()
	do(l.Kill("store-a1"))
	release()
	await(t, "a new standby is complete", func() bool { c := now(); return c.State == cell.Serving && c.Home == "b" })
	hold()
	late := now().StandbyStore
	write(t, l, http.MethodPost, account+"/withdrawals", "atm-3", `{"amount":300}`)
	age(id, 3)
	awaitServing()
	do(errors.Join(l.Kill("store-b1"), l.Kill(late)))
	release()
	await(t, "the cell is stuck", func() bool { return now().Stuck })
	do(l.Start("store-c1")) // It keeps its copy, as the cell no longer serves.
	await(t, "the old spare has reported", func() bool {
		return slices.ContainsFunc(now().Copies, func(c admin.Copy) bool { return c.Store == "store-c1" && c.Epoch == now().Epoch })
	})
	force(t, client, id)
	write(t, l, http.MethodPost, account+"/withdrawals", "again", `{"amount":1000}`)
	age(id, 4)
	if f := must(verify.ListLost(t.Context(), client)).Forces[0]; f.Unlisted < 2 || !f.PairUnheard {
		t.Errorf("while the old pair is away: %+v", f)
	}

	do(l.Start(late))
	var lost *verify.Losses
	await(t, "no entry is unlisted", func() bool {
		if lost = must(verify.ListLost(t.Context(), client)); lost.Forces[0].Complete() {
			t.Fatalf("the log has every entry: %q", payments(lost))
		}
		do(lost.SearchStates(t.Context(), client, service.App.Tables))
		return lost.Forces[0].Unlisted == 0
	})
	if want := []string{account + " atm-1 -100", account + " atm-2 -200", account + " atm-3 -300"}; !slices.Equal(payments(lost), want) {
		t.Errorf("got %q, want %q", payments(lost), want)
	}
	return l
}

func TestWritesThatAForceLostAreListedAndReportedUntilSignedOff(t *testing.T) {
	l := labtest.Up(t, lab.Options{Stores: 1, Gateways: 1})
	client := must(l.Admin())
	defer client.Close()
	status := func() *admin.Status { return must(client.Status(t.Context())) }
	do := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	account, id := fund(t, l, client)
	do(l.Kill("store-c1"))
	write(t, l, http.MethodPost, account+"/withdrawals", "atm-1", `{"amount":100}`)
	write(t, l, http.MethodPost, account+"/withdrawals", "atm-2", `{"amount":200}`)
	write(t, l, http.MethodPost, account+"/holds", "card", `{"amount":50,"seconds":3600}`)
	write(t, l, http.MethodPost, account+"/status", "freeze", `{"status":"frozen"}`)
	do(errors.Join(l.Kill("store-a1"), l.Kill("store-b1")))
	do(l.Start("store-c1"))
	await(t, "the cell is stuck", func() bool { s := status(); return s.Cells[id].Stuck && s.Stores[2].Alive })

	force(t, client, id)
	write(t, l, http.MethodPost, account+"/withdrawals", "again", `{"amount":1000}`)
	if lost := must(verify.ListLost(t.Context(), client)); len(lost.Forces) != 1 || len(lost.Unasked) != 2 {
		t.Errorf("while the old pair is away: %+v", lost)
	}
	do(errors.Join(l.Start("store-a1"), l.Start("store-b1")))
	var lost *verify.Losses
	await(t, "both have set the writes aside", func() bool {
		lost = must(verify.ListLost(t.Context(), client))
		return len(lost.Forces[0].Stores) == 2
	})
	if want := []string{account + " atm-1 -100", account + " atm-2 -200", account + " card 0", account + " freeze 0"}; !slices.Equal(payments(lost), want) || !lost.Forces[0].Complete() {
		t.Errorf("got %+v, want %q", lost, want)
	}
	if r := run(t, l); r.Verdict != verify.Forced || r.Exact || len(r.Forces) != 1 || r.Forces[0].Cell != id {
		t.Errorf("before the sign-off: %+v", r)
	}
	must(client.Change(t.Context(), admin.Change{Request: failover.Request{Op: failover.OpSignOff, Cell: &id, Reason: "repaid"}}))
	if lost := must(verify.ListLost(t.Context(), client)); status().Cells[id].Force != nil || !lost.Forces[0].SignedOff || len(lost.Forces[0].Writes) != 4 {
		t.Errorf("after the sign-off: %+v", lost)
	}
}
