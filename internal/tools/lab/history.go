package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

const defaultHistoryLocal = 30 * 24 * time.Hour

// takeHistory applies the options for cold history to the manifest, and makes the folders that are new to it.
func (l *Lab) takeHistory(o Options) error {
	if o.HistoryLocal == 0 && len(o.HistoryAt) == 0 {
		return nil
	} else if !l.finalized() {
		return fmt.Errorf("%w: a node on b12e7723 would refuse the key \"history\": run `cellgate upgrade finalize` first", ErrInvalid)
	}
	was := cmp.Or(l.History, &config.History{Local: defaultHistoryLocal})
	next := &config.History{Local: cmp.Or(o.HistoryLocal, was.Local), At: o.HistoryAt}
	if len(next.At) == 0 {
		next.At = was.At
	}
	next.MultiSite = len(next.At) == 1
	if err := next.Check(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	l.History = next
	// The manifest is written first, and must not keep a setting that is then refused.
	plan, err := config.NewPlan(l.spec(), l.dir, config.Changes{})
	if err != nil {
		return err
	}
	return plan.BeginPlaces(context.Background())
}

func (l *Lab) takeArchiveKey(file string) (err error) {
	if file == "" {
		return nil
	} else if !l.finalized() {
		return fmt.Errorf("%w: a node on b12e7723 would refuse the key \"archive_key\": run `cellgate upgrade finalize` first", ErrInvalid)
	} else if _, err := keyring.Load(file); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	l.ArchiveKey, err = filepath.Abs(file)
	return err
}

// finalized reports whether no node can go back to b12e7723. A lab that a later program made never could.
func (l *Lab) finalized() bool {
	return l.Backup != "" || slices.ContainsFunc(l.nodes(), func(n Node) bool {
		var stamp struct {
			Incarnation incarnation.Stamp `json:"incarnation"`
		}
		text, err := os.ReadFile(filepath.Join(n.DataDir, node.StampFile))
		return err == nil && json.Unmarshal(text, &stamp) == nil && stamp.Incarnation.Version >= version.V2
	})
}
