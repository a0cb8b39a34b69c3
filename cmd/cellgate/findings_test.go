package main

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// retypes runs a command line until it exits with code and prints something like want.
func (o operator) retypes(line string, code int, want string) {
	o.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		var out strings.Builder
		root := rootCommand()
		root.SetArgs(append(strings.Fields(line), "--dir", o.dir))
		root.SetOut(&out)
		root.SetErr(&out)
		got := command.Execute(o.Context(), root)
		if got == code && regexp.MustCompile(want).MatchString(out.String()) {
			return
		}
		if time.Now().After(deadline) {
			o.Fatalf("cellgate %s exited with %d, want %d and %q:\n%s", line, got, code, want, &out)
		}
	}
}

func upAndSafe(t *testing.T) (*lab.Lab, operator) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{})
	o := operator{t, l.Dir()}
	o.retypes("status --safe-to-restart", 0, "")
	return l, o
}

// shortenCertificate gives a node a certificate that is the same, but soon runs out.
func shortenCertificate(t *testing.T, l *lab.Lab, name string, life time.Duration) {
	cfg, err := l.Config()
	noError(t, err)
	self, _ := cfg.Named(name)
	authority, err1 := pki.ReadPair(filepath.Join(cfg.KeyDir, "secrets", "ca.pem"))
	pair, err2 := pki.ReadPair(cfg.CertFile(self))
	noError(t, errors.Join(err1, err2))
	pair.Cert.NotAfter = time.Now().Add(life)
	der, err := x509.CreateCertificate(rand.Reader, pair.Cert, authority.Cert, pair.Cert.PublicKey, authority.Key)
	noError(t, err)
	pair.Cert, err = x509.ParseCertificate(der)
	noError(t, err)
	text, err := pair.PEM()
	noError(t, errors.Join(err, os.WriteFile(cfg.CertFile(self), text, 0o600)))
}

func TestChecksFailOnFilesThatWouldNotStartANode(t *testing.T) {
	l, o := upAndSafe(t)
	cfg, err := l.Config()
	noError(t, err)
	store, _ := cfg.Named("store-b1")
	noError(t, os.Rename(cfg.CertFile(store), cfg.CertFile(store)+".aside"))
	o.retypes("status --safe-to-restart", 1, "reload_failed.*store-b1")
	o.types("status --check", 0, "")
	noError(t, os.Rename(cfg.CertFile(store)+".aside", cfg.CertFile(store)))

	shortenCertificate(t, l, "store-b1", 30*time.Minute)
	o.retypes("status --safe-to-restart", 1, "certificate_ending.*store-b1")
	shortenCertificate(t, l, "gateway-d1", 6*time.Second)
	o.retypes("status --check", 1, "certificate_expired.*gateways at d")
}

func TestChecksFailWhileCallersAreNotServed(t *testing.T) {
	l, o := upAndSafe(t)
	for _, site := range "abcde" {
		noError(t, l.Kill(fmt.Sprintf("gateway-%c1", site)))
	}
	o.retypes("status --check", 1, "OUTAGE +no_gateway")
	noError(t, l.Start("gateway-a1"))
	o.retypes("status --check", 0, "gateways_missing.*gateways at b")

	// The store is up again, but its pairs are over, and the hold lets no new ones form.
	o.types("hold --reason test --failover", 0, "Recorded")
	noError(t, errors.Join(l.Kill("store-e1"), l.Start("store-e1")))
	o.retypes("status --check", 1, `(?s)OUTAGE +cells_closed.*store-e1 +up`)
	o.types("release", 0, "Recorded")
	o.retypes("status --check", 0, "")
	o.retypes("status --safe-to-restart", 1, "cells_away")
}

func TestStatusNamesAMistakeInStartingAStore(t *testing.T) {
	l, o := upAndSafe(t)
	byHand := func() {
		store := exec.CommandContext(t.Context(), l.Binary(), "store", "--config", filepath.Join(l.Dir(), "site-b.yaml"), "--name", "store-b1",
			"--listen", configtest.FreeAddress(t), "--metrics", configtest.FreeAddress(t), "--data", t.TempDir())
		noError(t, store.Start())
		t.Cleanup(func() { _ = store.Wait() })
	}
	noError(t, l.Stop("store-b1"))
	byHand()
	o.retypes("status --safe-to-restart", 1, "store_unreached: store-b1 .*started with --listen")
	byHand()
	o.retypes("status --safe-to-restart", 1, "runs_twice.*store-b1")
}

// A sentence that gives one of these in full is pasted too.
func TestTheManualsChecksNameACluster(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*.md")
	noError(t, err)
	for _, page := range pages {
		text, err := os.ReadFile(page)
		noError(t, err)
		for _, line := range regexp.MustCompile("cellgate status --(check|safe-to-restart)[^`\n]*").FindAllString(string(text), -1) {
			if !strings.Contains(line, "--dir ") && !strings.Contains(line, "--config ") {
				t.Errorf("%s: `%s` would be refused", page, line)
			}
		}
	}
}
