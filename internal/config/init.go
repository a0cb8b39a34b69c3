package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Changes asks Update to replace keys. Each replacement has separate steps, so
// that the files can reach every machine in between and no connection fails.
type Changes struct {
	// RotateTokens makes a new token of each kind listed. Older ones stay valid.
	RotateTokens []TokenKind
	// RetireTokens leaves only the newest token of each kind listed valid.
	RetireTokens []TokenKind
	// NewCA makes a new authority, which is trusted beside the old.
	NewCA bool
	// RenewCerts has the newest authority issue every node a new certificate.
	RenewCerts bool
	// RetireCA leaves only the newest authority trusted.
	RetireCA bool
	// Revoke names nodes whose certificates so far are refused. Each gets a new one.
	Revoke []string
}

// Init writes a cluster's configuration, certificates and tokens to dir. If dir
// has a cluster already, Init keeps its id, authority, tokens, node ids and
// ports, and every certificate that still fits, but for what changes asks.
func Init(spec *Spec, dir string, changes Changes) (*Cluster, error) {
	if err := errors.Join(spec.check(), changes.check()); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, FileName)
	old, err := loadOrBegin(path)
	if err != nil {
		return nil, err
	}
	c, err := layOut(spec, old)
	if err != nil {
		return nil, spec.source.locate(err)
	}
	for _, name := range changes.Revoke {
		if err := c.revoke(name); err != nil {
			return nil, err
		}
	}
	// cluster.yaml comes last, so it never names a file that is not there.
	if err := c.writeKeys(spec, changes, len(old.Nodes) == 0); err != nil {
		return nil, err
	}
	if err := c.Save(path); err != nil {
		return nil, err
	}
	return Load(path)
}

func (ch Changes) check() error {
	for _, kind := range slices.Concat(ch.RotateTokens, ch.RetireTokens) {
		if kind != WalletToken && kind != AdminToken {
			return fmt.Errorf("the kinds of token are %s and %s, not %q", WalletToken, AdminToken, kind)
		}
	}
	if ch.NewCA && ch.RenewCerts || ch.RetireCA && (ch.NewCA || ch.RenewCerts) {
		return errors.New("make a new CA, renew the certificates and retire the old CA in separate runs, " +
			"and copy the files to every machine after each: otherwise nodes would refuse one another")
	}
	return nil
}

// loadOrBegin returns the cluster at path, or a new one with no nodes.
func loadOrBegin(path string) (*Cluster, error) {
	c, err := Load(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	c = &Cluster{Version: Version, ID: strings.ToLower(rand.Text()[:16]), KeyDir: filepath.Dir(path)}
	if _, err := os.Stat(c.authorityFile()); err == nil {
		return nil, fmt.Errorf("%s is missing, but %s belongs to a cluster: copy the file back from any of its nodes, "+
			"or use an empty folder for a new cluster", path, c.authorityFile())
	}
	return c, nil
}

func (c *Cluster) writeKeys(spec *Spec, ch Changes, first bool) error {
	if err := os.MkdirAll(filepath.Join(c.KeyDir, certsDir), 0o755); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.KeyDir, secretsDir), 0o700); err != nil {
		return err
	}
	if err := c.updateCertificates(spec.PublicNames, ch, first); err != nil {
		return err
	}
	for _, kind := range []TokenKind{WalletToken, AdminToken} {
		if err := c.updateToken(kind, slices.Contains(ch.RotateTokens, kind), slices.Contains(ch.RetireTokens, kind)); err != nil {
			return err
		}
	}
	return nil
}
