// Package verify compares each cell's copies, and runs the application's audit, on a cluster
// that is taking writes. It writes to no log and holds up no request.
//
// Run, in the operator's command, leads each store's audit.Auditor through four stages:
//
//  1. Pinning. The store opens a view of each copy, wherever that has got to.
//  2. Marking. At one instant every store notes how far each copy has applied. The
//     furthest mark of a cell is its target, and is committed.
//  3. Rolling. The store reads its own log from each view to the target, into
//     memory. Every copy can now be read as it was at exactly the target.
//  4. Reading. The store hashes each copy, slowly, and audits some. Unless it is asked
//     to read all, it leaves out the segments that it has read before (audit/routine.go).
//
// A transfer is applied in its receiver's cell at least a commit after its sender's,
// so targets noted closer together than that agree on every transfer. Nothing relies
// on this: the application's audit sees where it failed, and the result then says so.
// A cell that seems to lack a write is read again, which shows whether it has lost it.
package verify
