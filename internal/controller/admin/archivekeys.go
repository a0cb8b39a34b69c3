package admin

import (
	"maps"
	"slices"
	"strings"
)

// archiveKeysDiffer shows a machine that a change of key has missed, which would otherwise keep the old key in use unnoticed.
func archiveKeysDiffer(s *Status) string {
	byKey := map[string][]string{}
	for _, n := range s.Nodes {
		if n.ArchiveKey != "" {
			byKey[n.ArchiveKey] = append(byKey[n.ArchiveKey], n.Name)
		}
	}
	if len(byKey) < 2 {
		return ""
	}
	var groups []string
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		groups = append(groups, key+" on "+some(byKey[key]))
	}
	return "a new archive key encrypts only once every store and member has it, and their files end in different ones: " + strings.Join(groups, "; ")
}
