// Package founding models the rules that let the controller's members start on any folders:
// how a history is founded (history.go), what its seed holds (seed.go), also after a start on empty folders (barren.go),
// how its leap is reserved (leap.go), also on emptied
// disks and while sites come and go (sites.go), whose word it needs (witness.go), and when the gateways' (hearsay.go) or the backup's (archive.go),
// which commits a member keeps from a lost history (commits.go),
// how a member moves to another machine (move.go), when a new store may be used (newstore.go), how the configuration changes (roster.go),
// also if it forks (fork.go), when a withdrawn token stops counting (token.go), and how a cluster is kept apart from those before a restore (incarnation.go),
// also if an earlier release made that (upgrade.go).
// It shares no code with the product. Its tests search every state, with all the rules and without each one.
package founding
