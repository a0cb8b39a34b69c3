// Package failover is the controller's logic: when a cell moves, and where to.
// It is pure. Time and messages come in, and commands for the replicated log
// come out.
//
// A member has one State and one Coordinator. The State is the replicated state
// machine. The Coordinator holds what this member has heard, none of which is needed
// for safety, so a new leader simply carries on. A member's duties are:
//
//   - hand every beat, gossip and list of records to its Coordinator;
//   - call Coordinator.Tick at least every TickEvery, or detect.CalmTick while Calm, and after an urgent message,
//     and send the gossip that it returns to the other four members;
//   - tell the Coordinator when it gains or loses the lead, and which history its log is of;
//   - while leading, call Coordinator.Decide after each Tick and each Apply, and
//     propose the command that it returns; otherwise call Coordinator.Watch;
//   - send stores what Coordinator.Reserve returns;
//   - hand each committed command to State.Apply, and publish what it returns.
//
// This package drives each cell through its states (decide.go), and says what one waits for (explain.go).
// Its parts are these, each of which imports only those above it:
//
//	meta       the State: records, settings and events, and the commands that change them
//	facts      what the stores have said of their copies
//	rules      all that safety rests on
//	health     a verdict on each store and link, with detect to time silence
//	placement  the choice of stores, with place to balance them
//	operator   operators' requests
package failover
