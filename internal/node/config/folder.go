package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// This file keeps the operator's folder in step with a running cluster.

// ownRoster is Roster, by the CAs in the configuration's own folder.
func (c *Cluster) ownRoster() (*Roster, error) {
	trusted, err := c.readTrusted()
	if err != nil {
		return nil, err
	}
	return c.Roster(trusted)
}

func (c *Cluster) isSigned() bool {
	_, err := c.ownRoster()
	return err == nil
}

func (c *Cluster) hasSignedList() bool {
	trusted, err := c.readTrusted()
	return err == nil && c.RevocationList(trusted) != nil
}

// NewSigning returns the plan of a revision that differs from the folder's only in being a Roster. It is nil if that one is.
func NewSigning(dir string) (*Plan, error) {
	old, err := Load(filepath.Join(dir, FileName))
	if err != nil || old.isSigned() {
		return nil, err
	}
	p := &Plan{Cluster: old.Clone(), old: old}
	p.path, err = filepath.Abs(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	p.signer, _, err = old.readAuthority()
	if err == nil {
		err = p.planConfiguration(true)
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Old returns the configuration that the folder had.
func (p *Plan) Old() *Cluster { return p.old }

// Withdraws reports whether the plan ends a token or a CA, takes a right from a token, or revokes a node by name.
func (p *Plan) Withdraws() bool {
	narrowed := slices.ContainsFunc(p.Cluster.NamedTokens, func(t NamedToken) bool {
		was := p.old.namedToken(t.Name)
		return was != nil && !t.covers(was)
	})
	return p.revokes || narrowed || len(p.Cluster.Withdrawn) > len(p.old.Withdrawn)
}

// stagedSuffix ends the name of a secret that waits for the cluster's answer.
const stagedSuffix = ".next"

// ApplyUnless is Apply, but first offers the roster to the cluster. If that returns an error, the folder stays as it was.
// The configuration is written only after the answer, since nodes may read this very folder. Every secret is written before,
// so that a crash never leaves the cluster with a token or a CA whose secret is nowhere.
func (p *Plan) ApplyUnless(offer func(*Roster) (refusal error)) (*Cluster, error) {
	unlock, err := p.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	staged := slices.Concat(p.nextKey, p.tokens)
	for i := range staged {
		staged[i].path += stagedSuffix
	}
	early := append(p.earlyBatches(), staged)
	undo, err := remember(pathsOf(slices.Concat(early...)))
	if err != nil {
		return nil, err
	}
	var roster *Roster
	err = writeBatches(early)
	if err == nil {
		roster, err = p.Cluster.ownRoster()
	}
	if err == nil {
		err = offer(roster)
	}
	if err != nil {
		return nil, errors.Join(err, undo())
	}
	c, err := p.finish(p.lateBatches())
	if err != nil {
		return nil, fmt.Errorf("the cluster may have the change, and the folder has not: mend that, and run apply with --fetch: %w", err)
	}
	return c, remove(pathsOf(staged))
}

// remember returns a function that puts files back as they are now, the last first.
func remember(paths []string) (undo func() error, err error) {
	var before []file
	for _, path := range slices.Backward(paths) {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			before = append(before, file{path: path})
			continue
		}
		text, readErr := os.ReadFile(path)
		if err := errors.Join(err, readErr); err != nil {
			return nil, err
		}
		before = append(before, file{path, text, info.Mode().Perm()})
	}
	return func() error {
		for _, f := range before {
			var err error
			if f.text == nil {
				err = remove([]string{f.path})
			} else {
				err = atomicfile.Write(f.path, f.text, f.mode)
			}
			if err != nil {
				return fmt.Errorf("put the folder back: %w", err)
			}
		}
		return nil
	}, nil
}

// Fetch replaces the configuration in a folder with the cluster's roster, unless it has that or a later one.
func Fetch(folder *Cluster, encoded []byte) (*Cluster, error) {
	trusted, err := folder.readTrusted()
	if err != nil {
		return nil, err
	}
	roster, err := ParseRoster(encoded, folder.KeyDir, trusted)
	if err != nil {
		return nil, err
	}
	if err := roster.takeStaged(); err != nil {
		return nil, err
	}
	if folder.Follows(roster.Cluster) {
		return folder, nil
	}
	// The next plan would take another token in such a file for the operator's own, and end the one that callers have.
	for _, kind := range roster.TokenKinds() {
		hashes := *roster.hashes(kind)
		if token, err := roster.readToken(kind); err == nil && hashOf(token) != hashes[len(hashes)-1] {
			return nil, roster.errOldTokenFile(kind)
		}
	}
	p := &Plan{Cluster: roster.Cluster, old: folder, path: filepath.Join(folder.KeyDir, FileName)}
	text, err := roster.Encode(p.path)
	if err != nil {
		return nil, err
	}
	p.configuration = []file{{p.path, text, publicMode}}
	return p.Apply()
}

// takeStaged puts in place the secrets that a killed run has left, if the roster has them as its newest.
func (r *Roster) takeStaged() error {
	var paths []string
	isNewest := func(h Hash, all []Hash) bool { return len(all) > 0 && h == all[len(all)-1] }
	for _, kind := range r.TokenKinds() {
		text, err := os.ReadFile(r.TokenFile(kind) + stagedSuffix)
		if err == nil && isNewest(hashOf(strings.TrimSpace(string(text))), *r.hashes(kind)) {
			paths = append(paths, r.TokenFile(kind))
		}
	}
	if next, err := pki.ReadPair(r.authorityFile() + stagedSuffix); err == nil && isNewest(hashOfCA(next.Cert), r.Authorities) {
		paths = append(paths, r.authorityFile())
	}
	for _, path := range paths {
		if err := errors.Join(os.Rename(path+stagedSuffix, path), atomicfile.SyncDir(filepath.Dir(path))); err != nil {
			return err
		}
	}
	return nil
}
