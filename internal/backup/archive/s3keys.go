package archive

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"github.com/ferrowise/cellgate/internal/sys/textfile"
)

// storedKeys gives the keys in the environment, or else in the shared credentials file. The client's own
// reader of that file would also run a profile's credential_process, and call its single sign-on portal.
type storedKeys struct{}

// IsExpired has the file read for each call, so that keys can be replaced without a restart.
func (storedKeys) IsExpired() bool { return true }

func (k storedKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

func (storedKeys) Retrieve() (credentials.Value, error) {
	keys, err := new(credentials.EnvAWS).Retrieve()
	if keys.SignerType.IsAnonymous() {
		keys, err = keysInFile()
	}
	if err != nil {
		return keys, fmt.Errorf("this process has no S3 keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE: %w", err)
	}
	return keys, nil
}

func keysInFile() (keys credentials.Value, err error) {
	path := os.Getenv("AWS_SHARED_CREDENTIALS_FILE")
	if path == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return keys, err
		}
		path = filepath.Join(home, ".aws", "credentials")
	}
	text, err := textfile.Read(path)
	if err != nil {
		return keys, err
	}
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, InsensitiveKeys: true}, text)
	if err != nil {
		return keys, fmt.Errorf("%s has a line that is neither [PROFILE] nor NAME = VALUE", path) // The parser's error quotes it, and it may hold a secret.
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	profile, err := file.GetSection(name)
	if err != nil {
		return keys, fmt.Errorf("%s has no line [%s]; add it above the keys, or name their profile in AWS_PROFILE", path, name)
	}
	keys = credentials.Value{
		AccessKeyID:     profile.Key("aws_access_key_id").Value(),
		SecretAccessKey: profile.Key("aws_secret_access_key").Value(),
		SessionToken:    profile.Key("aws_session_token").Value(),
		SignerType:      credentials.SignatureV4,
	}
	for _, key := range []string{"aws_access_key_id", "aws_secret_access_key"} {
		if profile.Key(key).Value() == "" {
			return keys, fmt.Errorf("%s has no value for %s under [%s]; credential_process and single sign-on are not used", path, key, name)
		}
	}
	return keys, nil
}
