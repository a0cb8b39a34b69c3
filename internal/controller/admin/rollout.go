package admin

import (
	"fmt"
	"maps"
	"slices"
)

// Rollout says how far the newest configuration has come.
type Rollout struct {
	// Revision is the newest that any node has, or the caller of Client.Status.
	Revision uint64 `json:"revision"`
	// Revisions has that of each member, store and router, and of the 16 gateways in each site that have the oldest.
	Revisions map[string]uint64 `json:"revisions"`
	// Failures says why nodes ignore the files on their disks, for one gateway of a site at most.
	Failures []string `json:"failures"`
	// Refused names the machines that have left the configuration, and lately knocked.
	Refused []string `json:"refused"`
}

func configOld(s *Status) string {
	r := s.Rollout
	old := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Revisions)), func(name string) bool { return r.Revisions[name] >= r.Revision })
	if len(old) == 0 {
		return ""
	}
	return fmt.Sprintf("on a configuration older than revision %d, and so on its tokens and certificates: %s", r.Revision, some(old))
}

func reloadFailed(s *Status) string {
	detail := nodes("running on older files, having refused those on disk", func(n Node) bool { return n.ReloadFailed > 0 })(s)
	if detail != "" && len(s.Rollout.Failures) > 0 {
		detail += fmt.Sprintf("; for one, %q", s.Rollout.Failures[0])
	}
	return detail
}

func machinesRefused(s *Status) string {
	if len(s.Rollout.Refused) == 0 {
		return ""
	}
	return "refused, as removed or revoked, but still running: " + some(s.Rollout.Refused)
}
