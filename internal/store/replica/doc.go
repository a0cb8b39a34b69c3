// Package replica is a store's side of the protocol: how one copy of a cell
// takes writes, follows a log, seals, and passes from one pair to the next.
//
// The package is pure. A driver hands a Group messages and the time, and the
// Group acts through a Disk and a Host. The driver's loop is:
//
//  1. take a batch of messages, and only then read the clock (a lease is checked
//     against that reading, so it must not be older than the request);
//  2. call Step for each, Synced if the disk has advanced, and Tick if it is due;
//  3. call Flush, which writes, applies and sends in batches.
//
// What a copy does follows from its record alone. On each new record it drops
// its roles, saves the record, and takes up the roles that the record gives it
// (copy.go). It waits for the save first, but in the usual failover: there the next pair
// begin as they learn the plan, and go on while they save its opening (plan.go).
//
//	state           named as          role
//	open, serving   home              home (home.go), with a sender for each follower
//	open, serving   standby, spare    follower (follower.go); a standby also answers reads (standbyread.go)
//	catching up     log source        sender to the next home (sender.go)
//	catching up     next home         follower of the log source; from its marker on, a home that commits only jointly (joint.go)
//	catching up     next standby      follower of the next home
//
// A copy without a role is sealed. Every role but the spare's needs the boot id
// in the record, so a copy that may have lost writes never speaks for them.
package replica
