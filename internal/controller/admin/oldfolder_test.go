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
