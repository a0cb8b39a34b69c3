// Package s3test gives tests a real S3 server, SeaweedFS, on the loopback address.
package s3test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	key, secret = "cellgate-test", "cellgate-test-secret"
	bucket      = "backups"
	identities  = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + key + `", "secretKey": "` + secret + `"}]}]}`
)

// Installed reports whether Start can run.
func Installed() bool {
	_, err := exec.LookPath("weed")
	return err == nil
}

// Start runs a server with one bucket for as long as the test, or skips the test. It puts
// fixed keys in the environment, and returns a function that gives the URL of a prefix.
func Start(t *testing.T) (url func(prefix string) string) {
	t.Helper()
	if !Installed() || testing.Short() {
		t.Skip("needs weed, from SeaweedFS")
	}
	dir := t.TempDir()
	t.Setenv("AWS_ACCESS_KEY_ID", key)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "none"))
	must(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=32",
		"-master.raftHashicorp", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	var endpoint string
	var held []net.Listener
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, option := range []string{"port.grpc", "port"} {
			l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			must(t, err)
			held, endpoint = append(held, l), l.Addr().String()
			args = append(args, fmt.Sprintf("-%s.%s=%d", service, option, l.Addr().(*net.TCPAddr).Port))
		}
	}
	for _, l := range held {
		must(t, l.Close())
	}
	log, err := os.Create(filepath.Join(dir, "weed.log"))
	must(t, err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), "weed", args...)
	server.Dir, server.Stderr, server.Env = dir, log, append(os.Environ(), "TMPDIR="+dir)
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test has killed it.

	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(key, secret, ""), Region: "us-east-1", MaxRetries: 1})
	must(t, err)
	for limit := time.Now().Add(time.Minute); client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) != nil; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(limit) {
			text, _ := os.ReadFile(log.Name())
			t.Fatalf("SeaweedFS does not serve:\n%s", text)
		}
	}
	return func(prefix string) string {
		return fmt.Sprintf("s3://%s/%s?endpoint=http://%s&region=us-east-1", bucket, prefix, endpoint)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
