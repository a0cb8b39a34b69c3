// Package s3test gives tests S3 servers on the loopback address: a real one, SeaweedFS, and a mock with faults.
package s3test

import (
	"fmt"
	"math/rand/v2"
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
	if !Installed() {
		t.Skip("needs weed, from SeaweedFS")
	}
	dir := t.TempDir()
	setKeys(t)
	must(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=32",
		"-master.electionTimeout=200ms", "-master.heartbeatInterval=50ms",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	var endpoint string
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		port, grpc := freePort(t), freePort(t)
		endpoint = fmt.Sprint("127.0.0.1:", port)
		args = append(args, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, grpc))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, grpc)) }) // No flag moves it.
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
	return func(prefix string) string { return urlOf(endpoint, prefix) }
}

// setKeys leaves them set, so that its test may be parallel.
func setKeys(t *testing.T) {
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": ""} {
		must(t, os.Setenv(name, value))
	}
}

func urlOf(endpoint, prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=http://%s&region=us-east-1", bucket, prefix, endpoint)
}

// The ports lie beneath those of labs and of outgoing connections, either of which could take
// one before the server does. Each process starts at a random one, and never gives one twice.
const firstPort, ports = 2048, 8000

var lastPort = rand.IntN(ports)

func freePort(t *testing.T) int {
	for range ports {
		lastPort = (lastPort + 1) % ports
		if l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", firstPort+lastPort)); err == nil {
			must(t, l.Close())
			return firstPort + lastPort
		}
	}
	t.Fatal("no port is free")
	return 0
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
