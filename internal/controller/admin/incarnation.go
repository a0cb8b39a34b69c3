package admin

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
)

// Incarnation says which founding of the cluster a member is of, and who is of another.
type Incarnation struct {
	// Founded is the time of its first boot. It is left out before that, and if an earlier release made it.
	Founded time.Time `json:"founded,omitzero"`
	// None says that the member began on an empty folder, and has met no node that has an incarnation.
	None bool `json:"none,omitempty"`
	// Upgrading says that the member's folder is of an earlier release, and has not been given one.
	Upgrading bool `json:"upgrading,omitempty"`
	// Earlier names the members and stores that run on folders of an earlier one. While Upgrading, theirs may be the later.
	Earlier []string `json:"earlier,omitempty"`
	// Later names the nodes that are of a later one.
	Later []string `json:"later,omitempty"`
	// Spent says that no member or store in reach has a record of it any more.
	Spent bool `json:"spent,omitempty"`
}

func superseded(s *Status) string {
	if len(s.Incarnation.Later) == 0 {
		return ""
	}
	return fmt.Sprintf("%s is on a data folder from before the cluster was restored, upgraded or founded anew, as these know: %s; "+
		"do not recover, force or retire, but start each such node on its later folder, or else on an empty one (the runbook also says how to give up the later cluster instead)", s.Member, some(s.Incarnation.Later))
}

func foldersDiffer(s *Status) string {
	if len(s.Incarnation.Earlier) == 0 || !s.Incarnation.Upgrading {
		return ""
	}
	return fmt.Sprintf("the upgrade waits, as the data folder of %s has no record in common with those of %s, and either may be from before a restore; "+
		"find which were in use until the upgrade, and start every other node on such a folder, or else on an empty one", s.Member, some(s.Incarnation.Earlier))
}

func oldFolders(s *Status) string {
	if len(s.Incarnation.Earlier) == 0 || s.Incarnation.Upgrading {
		return ""
	}
	return fmt.Sprintf("shut out, being on a data folder from before the cluster was restored, upgraded or founded anew: %s; "+
		"stop each, move that folder aside, and start it on its later one, or else on an empty one", some(s.Incarnation.Earlier))
}

func notEmptied(s *Status) string {
	if !s.Incarnation.Spent {
		return ""
	}
	return "the cluster has run before, but no node in reach has its records; put the data folders back, " +
		"or for a new cluster stop every member and store, empty all their folders, and only then start any"
}

// Unfounded reports whether the leader is of no incarnation, and has heard of none.
func (s *Status) Unfounded() bool { return s.FromLeader() && s.Incarnation.None }

func notFounded(s *Status) string {
	if !s.Unfounded() {
		return ""
	}
	return "every member and store in reach is on an empty folder: " + wait.FoundIfNew
}
