package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// FollowedFile is the file in a data folder with the newest configuration that its node has followed.
// With it a node that restarts refuses the same files as one that has been running.
const FollowedFile = "followed.json"

// followed is the content of FollowedFile.
type followed struct {
	// Config is the text of a cluster.yaml, and Revocations the lists that the node heeds, which may be newer.
	Config      string   `json:"config"`
	Revocations []string `json:"revocations"`
	Sum         string   `json:"sha256"`
}

func (f followed) sum() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(f.Config+strings.Join(f.Revocations, ""))))
}

// saveLocked brings FollowedFile up to date. If it cannot, the next poll tries again.
func (n *Node) saveLocked() {
	now := n.current.Load()
	if !n.Self.Role.KeepsData() || now == n.reloads.saved {
		return
	}
	text, err := n.sources.file.Encode(n.path)
	f := followed{Config: string(text)}
	for _, list := range now.lists {
		f.Revocations = append(f.Revocations, string(list.Bytes()))
	}
	f.Sum = f.sum()
	text, _ = json.Marshal(f) // It holds only text.
	path := filepath.Join(n.Self.DataDir, FollowedFile)
	if err == nil {
		err = n.UseFile(FollowedFile, func() error {
			if was, _ := os.ReadFile(path); bytes.Equal(was, text) { // What cannot be read is replaced.
				return nil
			}
			return atomicfile.Write(path, text, 0o600)
		})
	}
	if err != nil {
		n.Log.Error("cannot keep the configuration in the data folder", "error", err)
		return
	}
	n.reloads.saved = now
}

// recall fills in the sources from FollowedFile, if there is one.
func (n *Node) recall(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, FollowedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var f followed
	if json.Unmarshal(text, &f) != nil || f.Sum != f.sum() {
		return errors.New("it is damaged")
	}
	n.sources.file, err = config.Parse(n.path, []byte(f.Config))
	for _, encoded := range f.Revocations {
		list, listErr := config.ParseRevocationList([]byte(encoded))
		n.sources.add(list)
		err = errors.Join(err, listErr)
	}
	return err
}

// begin chooses what a starting node runs on: its file, unless a running node would refuse that.
func (n *Node) begin(file *config.Cluster, dir string) {
	s := &n.sources
	if dir != "" {
		// As on an empty disk, the first peer passes on what has been withdrawn.
		if err := n.recall(dir); err != nil {
			n.Log.Error("cannot read the last configuration from the data folder", "file", FollowedFile, "error", err)
		}
	}
	if s.file != nil {
		s.ignored = s.checkNext(file)
	}
	if s.ignored == nil {
		s.file = file
		s.add(file.RevocationList())
	}
}
