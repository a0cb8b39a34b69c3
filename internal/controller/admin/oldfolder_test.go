package admin

import (
	"crypto/x509"
	"errors"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
)

func TestAFolderThatLacksTheMembersCAIsOld(t *testing.T) {
	cfg, _ := configtest.From(t, configtest.Spec(1, 1))
	member, err := cfg.Credentials(cfg.Members()[0])
	if err != nil {
		t.Fatal(err)
	}
	_, failure := member.Certificate.Leaf.Verify(x509.VerifyOptions{Roots: x509.NewCertPool()})
	if checkFolderIsNewest(cfg, nil, errors.Join(errors.New("one member is down"), failure)) == nil {
		t.Errorf("it passed after %v", failure)
	}
	if err := checkFolderIsNewest(&config.Cluster{ID: "another"}, nil, failure); err != nil {
		t.Errorf("for another cluster's member: %v", err)
	}
}

func TestAMemberOnAForkThatLostMakesNoFolderOld(t *testing.T) {
	cfg, _ := configtest.From(t, configtest.Spec(1, 1))
	leader, other := cfg.Members()[0].Name, cfg.Members()[1].Name
	for name, test := range map[string]struct {
		leader, forked string
		revision       uint64
		old            bool
	}{
		"a follower is on a fork":       {leader, other, 1, false},
		"a follower has a later change": {leader, other, 2, true},
		"the leader is on another line": {leader, leader, 1, true},
		"no leader says which has lost": {"", other, 1, true},
	} {
		s := &Status{Member: leader, Leader: test.leader}
		s.Rollout = Rollout{Revisions: map[string]uint64{leader: 1}, IDs: map[string]string{leader: cfg.RevisionID()}}
		s.Rollout.Revisions[test.forked], s.Rollout.IDs[test.forked] = test.revision, "another"
		if err := checkFolderIsNewest(cfg, s, nil); (err != nil) != test.old {
			t.Errorf("%s: %v", name, err)
		}
	}
}
