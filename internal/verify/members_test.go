package verify

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// oneMember is a sound cluster whose member answers as a test says.
type oneMember struct {
	fillingCluster
	damage string
	hangs  bool
}

func (o *oneMember) Status(ctx context.Context) (*admin.Status, error) {
	s, err := o.fillingCluster.Status(ctx)
	s.Nodes = []admin.Node{{Name: "m", Role: cell.RoleController}, {Name: "a", Role: cell.RoleStore}}
	return s, err
}

func (o *oneMember) CheckFolder(ctx context.Context, _ string) (admin.FolderCheck, error) {
	if o.hangs {
		<-ctx.Done()
	}
	return admin.FolderCheck{Damage: o.damage}, ctx.Err()
}

func TestAFullRunIsSoundOnlyIfEveryMemberFindsItsFilesWhole(t *testing.T) {
	for want, cluster := range map[Verdict]*oneMember{Sound: {}, Faulty: {damage: "raft.log: altered"}, Partial: {hangs: true}} {
		synctest.Test(t, func(t *testing.T) {
			cluster.digest = "same"
			r, err := Run(t.Context(), cluster, cellgate.App{}, Options{Share: 1, All: true})
			if err != nil || r.Verdict != want || len(r.Members) != 1 {
				t.Errorf("got %+v, %v; want %s", r, err, want)
			}
		})
	}
}
