package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

// retry lets quarantined calls run again.
func (d *draft) retry() error {
	entries, err := d.namedCalls()
	if err != nil {
		return err
	}
	d.ruling = &meta.Ruling{Entries: d.Calls, State: quarantine.Lifted}
	d.say("lift the quarantine of %s", callsInWords(entries))
	d.warn("unless every store runs a mended program, each call that runs again restarts a store again")
	return nil
}

// drop gives quarantined requests and credits up. Any other call is work that the application has accepted, and counts on.
func (d *draft) drop() error {
	entries, err := d.namedCalls()
	if err != nil {
		return err
	}
	for _, e := range entries {
		if !e.Kind.MayDrop() {
			return refuse(CodeUnsafe, "call %d (%s) is work that the application has accepted, and cannot be dropped; mend the program, and then retry it", e.ID, e.Call)
		}
	}
	d.ruling = &meta.Ruling{Entries: d.Calls, State: quarantine.Dropped}
	d.say("drop %s", callsInWords(entries))
	if slices.ContainsFunc(entries, func(e quarantine.Entry) bool { return e.Kind == quarantine.Credit }) {
		d.warn("a credit that is dropped goes back to its sender, and a retry cannot undo that")
	}
	return nil
}

func (d *draft) namedCalls() (named []quarantine.Entry, _ error) {
	if len(d.Calls) == 0 || len(d.Calls) > quarantine.MaxEntries {
		return nil, refuse(CodeInvalid, "name from 1 to %d calls, as `cellgate quarantine list` numbers them", quarantine.MaxEntries)
	}
	all := d.State.Quarantine().Entries
	for _, id := range d.Calls {
		i := slices.IndexFunc(all, func(e quarantine.Entry) bool { return e.ID == id && e.State != quarantine.Lifted })
		if i < 0 {
			return nil, refuse(CodeNotNow, "call %d is not in quarantine; see `cellgate quarantine list`", id)
		}
		named = append(named, all[i])
	}
	return named, nil
}

func callsInWords(entries []quarantine.Entry) string {
	if len(entries) == 1 {
		return fmt.Sprintf("call %d (%s)", entries[0].ID, entries[0].Call)
	}
	var ids []string
	for _, e := range entries {
		ids = append(ids, fmt.Sprint(e.ID))
	}
	return "calls " + strings.Join(ids, ", ")
}
