package verify

import (
	"context"
	"sync"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Member is what one member of the controller found in its folder.
type Member struct {
	Name string `json:"member"`
	admin.FolderCheck
	// Skipped says why the folder could not be checked.
	Skipped string `json:"skipped,omitempty"`
}

func (m Member) damaged() bool { return m.Damage != "" }
func (m Member) skipped() bool { return m.Skipped != "" }

// checkMembers adds the members' folders to a run that reads everything.
func (r *run) checkMembers(ctx context.Context, result *Result) {
	if !r.All || r.Only != nil {
		return
	}
	for _, n := range r.last.Nodes {
		if n.Role == cell.RoleController {
			result.Members = append(result.Members, Member{Name: n.Name})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var wg sync.WaitGroup
	for i := range result.Members {
		wg.Go(func() {
			m := &result.Members[i]
			var err error
			m.FolderCheck, err = r.cluster.CheckFolder(ctx, m.Name)
			if err != nil {
				m.Skipped = err.Error()
			}
		})
	}
	wg.Wait()
	result.Verdict = result.verdict()
}
