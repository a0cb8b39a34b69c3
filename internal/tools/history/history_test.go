package history

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var sample = Attempt{
	Request: Request{Account: Users.Account(9), Other: Missing.Account(3), Amount: 12, Key: NewKey(1, 2), Stamp: 4, Due: 10, Op: Transfer, Purpose: Replay},
	Answer:  Answer{Epoch: 4, Version: 8, Balance: 99, Digest: 1 << 63, Status: 200, Cell: 3, Replayed: true},
	Sent:    20, Received: 30, Try: 2,
}

// record writes the sample once for each client, and returns the first's file.
func record(t testing.TB, clients ...Client) (dir, file string) {
	dir = t.TempDir()
	for _, client := range clients {
		w, err := Create(dir, client.Index, nil)
		if err != nil {
			t.Fatal(err)
		}
		a := sample
		a.From = w.Site([]byte(client.Machine))
		w.Add(&a)
		if err := w.Close(client); err != nil {
			t.Fatal(err)
		}
	}
	return dir, filepath.Join(cellDir(dir, sample.Account.Cell(nil)), "client-0.rec")
}

func TestClientsOfOneMachineShareAClock(t *testing.T) {
	long.Test(t)
	dir, _ := record(t, Client{"r", 0, 3, "m", 100}, Client{"r", 1, 3, "m", 105}, Client{"r", 2, 3, "n", time.Hour})
	c, err := ReadCell(dir, sample.Account.Cell(nil))
	if err != nil {
		t.Fatal(err)
	}
	want := []Attempt{sample, sample, sample}
	want[0].From = 1
	want[1].From, want[1].Due, want[1].Sent, want[1].Received = 1, 15, 25, 35
	want[2].From, want[2].Machine = 2, 1
	if !slices.Equal(c.Attempts, want) || c.Machines != 2 || !slices.Equal(c.Sites, []string{"", "m", "n"}) {
		t.Errorf("got %+v", c)
	}
}

func TestIncompleteRecordIsRefused(t *testing.T) {
	long.Test(t)
	refused := func(dir, cause string) {
		t.Helper()
		if _, err := ReadCell(dir, sample.Account.Cell(nil)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error about %q", err, cause)
		}
	}
	dir, _ := record(t, Client{Index: 1, Count: 2})
	refused(dir, "each of 2 clients")
	dir, _ = record(t, Client{Run: "r", Count: 2}, Client{Run: "s", Index: 1, Count: 2})
	refused(dir, "another run")
	dir, file := record(t, Client{Count: 1})
	if _, err := Create(dir, 0, nil); err == nil {
		t.Error("a record was overwritten")
	}
	if err := os.Truncate(file, 40); err != nil {
		t.Fatal(err)
	}
	refused(dir, "cut short")
}

func TestNames(t *testing.T) {
	for id, a := range ProbeAccounts(nil) {
		if cell.Of(a.String()) != cell.ID(id) || ParseAccount([]byte(a.String()), nil) != a {
			t.Errorf("%s is not the probe account of cell %d", a, id)
		}
	}
	run, later, key := RunAt(time.Unix(1, 0)), RunAt(time.Unix(2, 0)), NewKey(5, 77)
	if text := run.AppendKey(nil, key); run.ParseKey(text) != key || later.ParseKey(text) != 0 {
		t.Errorf("key %s does not belong to its run alone", text)
	}
}

func FuzzFile(f *testing.F) {
	_, file := record(f, Client{Count: 1, Machine: "m"})
	data, err := os.ReadFile(file)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var c Cell
		if file, err := split(data); err == nil && c.add(file, 0, 0) == nil {
			for _, a := range c.Attempts {
				if int(max(a.From, a.Site)) >= len(c.Sites) {
					t.Errorf("%+v names a site beyond %v", a, c.Sites)
				}
			}
		}
	})
}
