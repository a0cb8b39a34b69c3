package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
)

// The reasons for which a certificate that the cluster has issued is refused.
var (
	ErrRevoked   = errors.New("the certificate is revoked")
	ErrNotListed = errors.New("it is not in the configuration")
	ErrRetiredCA = errors.New("the CA that issued its certificate is retired")
)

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

// Holders lists all who belong to the cluster, each with the oldest generation that
// is still good. Later ones are good too, so a new certificate works at once with
// peers that have not heard why it was needed.
type Holders map[Identity]Generation

// Refusal is the error for a certificate that Holders does not take.
type Refusal struct {
	Holder Identity
	// Cause is ErrNotListed, ErrRevoked or ErrRetiredCA.
	Cause error
}

func (r *Refusal) Error() string { return fmt.Sprintf("%v: %v", r.Holder, r.Cause) }

func (r *Refusal) Unwrap() error { return r.Cause }

// Check returns a *Refusal for a certificate that is not good.
func (h Holders) Check(cert *x509.Certificate) error {
	id := IdentityOf(cert)
	switch oldest, listed := h[id]; {
	case !listed:
		return &Refusal{id, ErrNotListed}
	case GenerationOf(cert) < oldest:
		return &Refusal{id, ErrRevoked}
	}
	return nil
}
