package admin

import (
	"fmt"
	"time"
)

// Incarnation says which founding of the cluster a member is of, and who is of another.
type Incarnation struct {
	// Founded is the time of its first boot. It is left out before that, and if an earlier release made it.
	Founded time.Time `json:"founded,omitzero"`
	// Earlier names the members and stores that run on folders of an earlier one.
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
	return fmt.Sprintf("%s is on a data folder from before the cluster was restored or founded anew, as these know: %s; "+
		"do not recover, force or retire, but start each such node on its later folder, or else on an empty one (the runbook also says how to give up the later cluster instead)", s.Member, some(s.Incarnation.Later))
}

func oldFolders(s *Status) string {
	if len(s.Incarnation.Earlier) == 0 {
		return ""
	}
	return fmt.Sprintf("shut out, being on a data folder from before the cluster was restored or founded anew: %s; "+
		"stop each, move that folder aside, and start it on its later one, or else on an empty one", some(s.Incarnation.Earlier))
}

func notEmptied(s *Status) string {
	if !s.Incarnation.Spent {
		return ""
	}
	return "the cluster has run before, but no node in reach has its records; put the data folders back, " +
		"or for a new cluster stop every member and store, empty all their folders, and only then start any"
}
