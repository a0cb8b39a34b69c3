package config

import (
	"crypto/x509"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func TestAnOperatorsOwnCA(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("needs openssl on PATH")
	}
	keys, dir := t.TempDir(), t.TempDir()
	// own makes a CA under a root, with some extensions.
	own := func(file, name string, extensions ...string) string {
		const newKey = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -pkeyopt ec_param_enc:named_curve -nodes "
		write(t, filepath.Join(keys, "extensions"), strings.Join(extensions, "\n"))
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", `[ -f root.crt ] || `+newKey+`-x509 -keyout root.key -out root.crt -subj /CN=root -addext keyUsage=keyCertSign
`+newKey+`-keyout "$0" -subj "/CN=$1" | openssl x509 -req -CA root.crt -CAkey root.key -set_serial 2 -sha256 -extfile extensions > signed; cat signed >> "$0"`, file, name)
		cmd.Dir = keys
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return filepath.Join(keys, file)
	}
	const isCA = "basicConstraints=CA:true"
	spec, first, second := must(specOf(sample)), own("first", "first", isCA), own("second", "second", isCA)
	refuses := func(changes Changes, complaint string) {
		t.Helper()
		_, err := Init(spec, dir, changes)
		expectError(t, err, complaint)
	}
	for _, unfit := range []string{"basicConstraints=CA:false", isCA + "\nextendedKeyUsage=serverAuth", isCA + "\nnameConstraints=permitted;DNS:example.com"} {
		refuses(Changes{CA: own("unfit", "unfit", unfit)}, "cannot issue certificates")
	}
	must(Init(spec, dir, Changes{CA: first}))
	refuses(Changes{CA: second}, "goes with --new-ca")
	refuses(Changes{NewCA: true, CA: own("namesake", "first", isCA)}, "apart by name")

	roots := must(pki.ReadBundle(filepath.Join(keys, "root.crt"))).Pool()
	for _, step := range []Changes{{NewCA: true, CA: second}, {RenewCerts: true}, {RetireCA: true}} {
		c := must(Init(spec, dir, step))
		sent := must(c.Credentials(c.Gateways()[0])).Certificate
		between := pki.Bundle{must(x509.ParseCertificate(sent.Certificate[len(sent.Certificate)-1]))}
		if _, err := sent.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: between.Pool()}); err != nil {
			t.Errorf("after %+v, a client that trusts only the root finds: %v", step, err)
		}
	}
	refuses(Changes{NewCA: true, CA: first}, "was retired")
}
