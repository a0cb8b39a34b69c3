package controller

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

func (c *controller) describeQuarantine(v view) admin.Quarantine {
	q, list := admin.Quarantine{Calls: []admin.QuarantinedCall{}, Closed: []string{}, AtGateways: []string{}}, v.member.State().Quarantine()
	for _, e := range list.Entries {
		if e.State != quarantine.Lifted {
			q.Calls = append(q.Calls, admin.QuarantinedCall{
				ID: e.ID, Cell: e.Cell, Kind: e.Kind.String(), Operation: e.Operation, Subject: e.Subject, Call: e.String(),
				Cause: e.Cause.String(), Store: v.node(e.Store), Since: time.Unix(e.Unix, 0).UTC(), Dropped: e.State == quarantine.Dropped,
			})
		}
	}
	for _, closure := range list.Closures() {
		q.Closed = append(q.Closed, closure.String())
	}
	for _, sum := range c.traffic.bySite() {
		for _, v := range sum.Health.Barred {
			q.AtGateways = append(q.AtGateways, v.String()+" "+v.Cause.String())
		}
	}
	slices.Sort(q.AtGateways)
	q.AtGateways = slices.Compact(q.AtGateways)
	return q
}
