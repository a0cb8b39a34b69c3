package node

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// FollowedFile is the file in a data folder with the newest configuration that its node has had.
// With it a node that restarts needs no peer to be where it was. A gateway or a router has no data
// folder, and keeps the same in a cache once its cluster.yaml is behind.
const FollowedFile = "followed.json"

// followed is the content of FollowedFile.
type followed struct {
	// Config is the text of a cluster.yaml.
	Config string `json:"config"`
	// Revocations has what other revisions have withdrawn. Each is a config.RevocationList, or an empty line and config.Withdrawals in JSON.
	Revocations []string `json:"revocations"`
	Sum         string   `json:"sha256"`
}

func (f followed) sum() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(f.Config+strings.Join(f.Revocations, ""))))
}

func (n *Node) followedPath(file *config.Cluster, cacheDir string) string {
	if n.Self.Role.KeepsData() {
		return filepath.Join(n.Self.DataDir, FollowedFile)
	}
	return filepath.Join(cmp.Or(cacheDir, filepath.Join(file.KeyDir, "followed")), url.PathEscape(file.ID+"."+n.Self.Name)+".json")
}

// saveLocked brings FollowedFile up to date, and returns the configuration that it has.
// It is content with a failure that loses nothing, as the node's own file is as good.
func (n *Node) saveLocked() (*config.Cluster, error) {
	n.sources.mu.Lock()
	newest, list, foreign := n.sources.newest, n.sources.listAhead(), n.sources.foreign
	n.sources.mu.Unlock()
	file, caches, narrowed := n.reloads.file, !n.Self.Role.KeepsData(), foreign.TakeFrom(newest)
	needed := !file.Follows(newest) || narrowed
	n.reloads.unsaved = false
	if !needed && caches {
		return newest, nil
	}
	err := n.writeFollowed(newest, list, foreign)
	// `upgrade finalize` makes a revision only to sign it, and a gateway of an earlier release needed no folder to write.
	if err == nil || caches && !narrowed && file.SameSettings(newest) {
		return newest, nil
	}
	n.reloads.unsaved = true
	if needed {
		return newest, fmt.Errorf("cannot save revision %d, which a restart would forget: mend that, or copy %s to this machine: %w", newest.Revision, config.FileName, err)
	}
	n.Log.Error("cannot keep the configuration in the data folder", "error", err)
	return newest, nil
}

func (n *Node) writeFollowed(newest *config.Cluster, list *config.RevocationList, foreign config.Withdrawals) error {
	text, err := newest.Encode(n.path)
	if err != nil {
		return err
	}
	f := followed{Config: string(text)}
	if !foreign.Empty() {
		text, _ = json.Marshal(foreign) // It holds only numbers and text.
		f.Revocations = []string{"\n" + string(text)}
	}
	if list != nil {
		f.Revocations = append(f.Revocations, string(list.Bytes()))
	}
	f.Sum = f.sum()
	text, _ = json.Marshal(f) // It holds only text.
	path := n.reloads.followedPath
	write := func() error {
		if was, _ := os.ReadFile(path); bytes.Equal(was, text) { // What cannot be read is replaced.
			return nil
		}
		return atomicfile.Write(path, text, 0o600)
	}
	if n.Self.Role.KeepsData() {
		return n.UseFile(FollowedFile, write)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return write()
}

// recall fills in the sources from FollowedFile, if there is one.
func (n *Node) recall() error {
	text, err := os.ReadFile(n.reloads.followedPath)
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
	newest, err := config.Parse(n.path, []byte(f.Config))
	n.sources.newest = cmp.Or(newest, n.sources.newest)
	for _, encoded := range f.Revocations {
		err = errors.Join(err, n.sources.recallRevocations(encoded))
	}
	return err
}

func (s *sources) recallRevocations(encoded string) error {
	if text, unsigned := strings.CutPrefix(encoded, "\n"); unsigned {
		var w config.Withdrawals
		err := json.Unmarshal([]byte(text), &w)
		s.foreign = s.foreign.Plus(w)
		return err
	}
	list, err := config.ParseRevocationList([]byte(encoded))
	_ = s.admitList(list) // Of a fork's it takes what that withdraws.
	return err
}

// begin chooses what a starting node runs on: its file, or what it had followed if a running node would keep to that.
func (n *Node) begin(file *config.Cluster, cacheDir string) error {
	s, r := &n.sources, &n.reloads
	s.newest, r.file, r.followedPath = file, file, n.followedPath(file, cacheDir)
	// As on an empty disk, the first peer passes on the roster.
	if err := n.recall(); err != nil {
		n.Log.Error("cannot read the last configuration that the node followed", "file", r.followedPath, "error", err)
	}
	s.ignored = s.admit(file)
	self, err := findSelf(s.newest, n.describe(s.newest), n.Self.Name, n.Self.Role)
	if err != nil {
		return err
	}
	credentials, err := s.newest.OnMachine(file, false).Credentials(self)
	if err != nil {
		return err
	}
	_, err = file.Roster(credentials.Trusted)
	r.edited = err != nil && s.ignored == nil
	signed, _ := s.newest.Roster(credentials.Trusted) // One that is not signed is not passed on.
	s.keep(signed)
	_ = s.admitList(s.newest.RevocationList(credentials.Trusted)) // It is on the node's line.
	s.inUse = inUse{from: s.newest, config: s.newest.OnMachine(file, r.edited), credentials: credentials}
	n.configured, _ = s.inUse.config.Named(n.Self.Name)
	return nil
}

// describe says, for a person to read, where a configuration is from.
func (n *Node) describe(c *config.Cluster) string {
	if c == n.reloads.file {
		return n.path
	}
	return fmt.Sprintf("revision %d of the configuration", c.Revision)
}
