package incarnation

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
)

var (
	leader, follower = cell.Member(0), cell.Member(1)
	store, other     = cell.FirstStore, cell.FirstStore + 1
	upgradedAt       = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
)

// released returns the stamp of an earlier release's folder, whose records name some boot ids.
func released(boots ...cell.BootID) Stamp {
	var records []cell.Record
	for _, boot := range boots {
		records = append(records, cell.Record{Home: cell.Proc{Store: store, Boot: boot}})
	}
	return Stamp{ID: Unstamped}.Recall(func() Kinship { return KinshipOf(records, celltest.Topology(5, 1)) })
}

func TestEachUpgradeIsEarlierThanTheLastAndThanAnyFirstBoot(t *testing.T) {
	rising := []ID{Unstamped, Upgraded(upgradedAt.AddDate(200, 0, 0)), Upgraded(upgradedAt.Add(time.Second)), Upgraded(upgradedAt), Upgraded(time.Time{}), New(time.Unix(0, 0)), New(upgradedAt)}
	for i, id := range rising[1:] {
		if id <= rising[i] {
			t.Errorf("%d is followed by %d", rising[i], id)
		}
	}
}

func TestFoldersWithNoBootInCommonStandDownUntilOneIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		own, theirs Stamp
		strangers   bool
	}{
		"one in common":  {released(9, 1), released(2, 9), false},
		"none in common": {released(1), released(2), true},
		"no boot at all": {released(0), released(0), true},
	} {
		met := test.own.Meet(leader, store, test.theirs.Greeting())
		if met.Claim().Superseded != test.strangers || met.Meet(leader, store, Stamp{}.Greeting()).Claim().Superseded {
			t.Errorf("with %s, the stamp is %+v", name, met)
		}
	}
}

func TestAStoreLetsMembersInIfTheLeaderIsLostAtOnce(t *testing.T) {
	id := Upgraded(upgradedAt)
	first := released(1).Meet(store, leader, released(1).Upgrade(cell.RoleController, id).Greeting())
	if got := released(1).Meet(follower, store, first.Greeting()); got.Claim() != (Claim{ID: id}) {
		t.Errorf("the member has %+v", got)
	}
	if got := released(1).Meet(other, store, first.Greeting()); got.Claim() != (Claim{Unstamped, true}) {
		t.Errorf("another store has %+v", got)
	}
}

func TestAMemberLearnsFromAnotherWhoHasComeIn(t *testing.T) {
	id := Upgraded(upgradedAt)
	away := released(1).Upgrade(cell.RoleController, id)
	informed := away.Meet(leader, store, Stamp{ID: id}.Greeting())
	for name, test := range map[string]struct {
		peer     Stamp
		admitted bool
	}{"an informed one": {informed, false}, "an emptied one": {Stamp{ID: id}, true}} {
		greeting := away.Meet(follower, leader, test.peer.Greeting()).Greeting()
		if got := released(1).Meet(store, follower, greeting); (got.ID == id) != test.admitted {
			t.Errorf("after the member has met %s, the store has %+v", name, got)
		}
	}
}

func TestAMemberWhoseLogIsLostStopsNoOtherNodesUpgrade(t *testing.T) {
	if met := released(1).Meet(leader, follower, released().Greeting()); met.Claim().Superseded {
		t.Errorf("the sound member stands down: %+v", met)
	}
}

// One store missed a restart of the rest. The members' logs name the boot ids from both sides of that.
func TestStoresThatAreKinToOneMemberAreNoStrangers(t *testing.T) {
	if met := released(2).Meet(store, leader, released(1, 2).Greeting()).Meet(store, other, released(1).Greeting()); met.Claim().Superseded {
		t.Errorf("the store stands down: %+v", met)
	}
}

// A store's states outlast its log, and may be from before a restore. A member has nothing but its log.
func TestWithoutRecordsAMemberIsLetInAndAStoreIsNot(t *testing.T) {
	id := Upgraded(upgradedAt)
	for _, peer := range []Stamp{released(1), released(1).Upgrade(cell.RoleController, id)} {
		if got := released().Meet(follower, leader, peer.Greeting()); got.Claim() != peer.Claim() {
			t.Errorf("beside %v the member has %+v", peer.ID, got)
		}
		if got := released().Meet(store, leader, peer.Greeting()); got.Claim() != (Claim{Unstamped, true}) {
			t.Errorf("beside %v the store has %+v", peer.ID, got)
		}
	}
	if got := released().Meet(follower, leader, released(1).Greeting()).Meet(follower, store, released(2).Greeting()); !got.Claim().Superseded {
		t.Errorf("the member has joined both sides of a restore: %+v", got)
	}
}

func TestAnEmptyFolderDoesNotJoinOneWithoutRecords(t *testing.T) {
	if got := (Stamp{}).Meet(other, store, released().Greeting()); got.ID != None {
		t.Errorf("it has %+v", got)
	}
}
