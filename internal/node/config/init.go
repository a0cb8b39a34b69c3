package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Changes asks Init for what the file of sites does not say. Each replacement of
// a key has separate steps, so that the files can reach every machine in between
// and no connection fails.
type Changes struct {
	// RotateTokens makes a new token of each kind listed. Older ones stay valid.
	RotateTokens []TokenKind
	// RetireTokens leaves only the newest token of each kind listed valid.
	RetireTokens []TokenKind
	// NewCA makes a new authority, which is trusted beside the old.
	NewCA bool
	// CA is the file of the operator's own authority, to use in place of a first or a new one.
	CA string
	// RenewCerts has the newest authority issue every node a new certificate.
	RenewCerts bool
	// RetireCA leaves only the newest authority trusted.
	RetireCA bool
	// Revoke names nodes whose certificates so far are refused. Each gets a new one.
	Revoke []string
	// RemoveStores names the stores that may leave the configuration.
	RemoveStores []string
	// RestoreStores names removed stores that come back, with their ids.
	RestoreStores []string
	// Sign makes the configuration a Roster, in a new revision even if nothing else changes, unless the present one is.
	Sign bool
	// Unchecked is the operator's word that sites or members may change, when too few members answer to say so,
	// and that the processes of the members in Revoke have ended.
	Unchecked bool
	// AcceptLoss lets a place of history leave, though none that stays is proven to have all that it has.
	AcceptLoss bool
}

// Init writes a cluster's configuration, certificates and tokens to dir. If dir
// has a cluster already, Init keeps its id, authority, tokens, node ids and
// ports, and every certificate that still fits, but for what changes asks.
func Init(spec *Spec, dir string, changes Changes) (*Cluster, error) {
	plan, err := NewPlan(spec, dir, changes)
	if err != nil {
		return nil, err
	}
	return plan.Apply()
}

// NewPlan works out all that Init would write, and writes nothing. If the spec
// leaves out stores that changes does not name, the error is a *MissingStores.
func NewPlan(spec *Spec, dir string, changes Changes) (*Plan, error) {
	if err := errors.Join(spec.check(), changes.check()); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	p := &Plan{path: filepath.Join(dir, FileName), revokes: len(changes.Revoke) > 0}
	p.old, err = loadOrBegin(p.path, spec.Application)
	if err != nil {
		return nil, err
	}
	if err := p.old.CheckApplication(spec.Application); err != nil {
		return nil, err
	}
	base, err := p.old.WithStores(changes.RestoreStores)
	if err != nil {
		return nil, err
	}
	p.Cluster, err = layOut(spec, base)
	if err != nil {
		return nil, spec.source.locate(err)
	}
	c := p.Cluster
	if err := c.checkRemovals(base, changes); err != nil {
		return nil, err
	}
	c.revokeDeparted(base)
	for _, name := range changes.Revoke {
		if err := c.revoke(name, base); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(c.checkRollout(base, changes), c.checkUnrouted(base), c.checkOnePlaceStays(base, changes)); err != nil {
		return nil, err
	}
	p.noteMovedMembers(changes)
	if err := p.planCertificates(spec.PublicNames, changes); err != nil {
		return nil, err
	}
	if err := p.planTokens(spec.Tokens, changes); err != nil {
		return nil, err
	}
	if err := p.checkTenants(spec); err != nil {
		return nil, spec.source.locate(err)
	}
	return p, p.planConfiguration(changes.Sign)
}

// planConfiguration gives the configuration a new revision if anything that
// nodes read has changed, or if it must become a Roster.
func (p *Plan) planConfiguration(asRoster bool) error {
	again := asRoster && !p.old.isSigned()
	before, err := p.old.Encode(p.path)
	if err != nil {
		return err
	}
	c := p.Cluster
	c.Version, c.Complete = Version, true
	if err := c.check(); err != nil {
		return err
	}
	c.index()
	after, err := c.Encode(p.path)
	if err != nil || bytes.Equal(before, after) && len(p.authorities)+len(p.certificates) == 0 && !again {
		return err
	}
	c.withdraw(p.old.tokenHashes(), c.tokenHashes())
	c.Revision, c.History = c.Revision+1, append(c.History, newRevisionID())
	text := c.signedText
	if !asRoster && p.old.hasSignedList() { // Nodes may still run b12e7723, which can check nothing else.
		text = c.revocationsText
	}
	if err := c.sign(p.signer, text); err != nil {
		return err
	}
	after, err = c.Encode(p.path)
	p.configuration = []file{{p.path, after, publicMode}}
	return err
}

func (ch Changes) check() error {
	if ch.NewCA && ch.RenewCerts || ch.RetireCA && (ch.NewCA || ch.RenewCerts) {
		return errors.New("make a new CA, renew the certificates and retire the old CA in separate runs, " +
			"and copy the files to every machine after each: otherwise nodes would refuse one another")
	}
	return nil
}

// loadOrBegin returns the cluster at path, or a new one with no nodes.
func loadOrBegin(path, application string) (*Cluster, error) {
	c, err := Load(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	c = &Cluster{Version: Version, ID: newClusterID(application), KeyDir: filepath.Dir(path)}
	if _, err := os.Stat(c.authorityFile()); err == nil {
		return nil, fmt.Errorf("%s is missing, but %s belongs to a cluster: copy the file back from any of its nodes and run apply with --fetch, "+
			"or use an empty folder for a new cluster", path, c.authorityFile())
	}
	return c, nil
}
