package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
)

// ErrRevoked means that a certificate was good once, and has been withdrawn.
var ErrRevoked = errors.New("the certificate is revoked")

// Generation counts how often a holder's certificates had been revoked when one
// was issued. A renewal leaves the earlier certificates valid, so a list of serial
// numbers would need a record of every one ever issued; a generation covers them all.
type Generation uint32

// GenerationOf reads a certificate's generation, which is 0 if it states none.
func GenerationOf(cert *x509.Certificate) Generation {
	n, err := strconv.ParseUint(cert.Subject.SerialNumber, 10, 32)
	if err != nil {
		return 0
	}
	return Generation(n)
}

// Revocations has the oldest generation that is still good, for each holder that
// has lost a key. Later ones are good too, so a new certificate works at once with
// peers that have not heard of the loss.
type Revocations map[Identity]Generation

// Check returns ErrRevoked for a certificate of too old a generation.
func (r Revocations) Check(cert *x509.Certificate) error {
	if id := IdentityOf(cert); GenerationOf(cert) < r[id] {
		return fmt.Errorf("%v: %w", id, ErrRevoked)
	}
	return nil
}
