// Package failover is the controller's logic: when a cell moves, and where to.
// It is pure. Time and messages come in, and commands for the replicated log
// come out.
//
// A member has one State and one Coordinator. The State is the replicated state
// machine. The Coordinator holds what this member has heard, none of which is needed
// for safety, so a new leader simply carries on. A member's duties are:
//
//   - hand every beat, gossip and list of records to its Coordinator;
//   - call Coordinator.Tick at least every TickEvery, and after an urgent message,
//     and send the gossip that it returns to the other four members;
//   - tell the Coordinator when it gains or loses the lead, and which history its log is of;
//   - while leading, call Coordinator.Decide after each Tick and each Apply, and
//     propose the command that it returns; otherwise call Coordinator.Watch;
//   - send stores what Coordinator.Reserve returns;
//   - hand each committed command to State.Apply, and publish what it returns.
//
// Every rule that safety rests on is in rules.go, except the compare-and-set in
// State.Apply, the force in force.go and salvage.go, and those for members that may have lost records, in
// restart.go, leap.go, rival.go, revision.go and recover.go. The other files choose
// among moves that those rules allow.
package failover
