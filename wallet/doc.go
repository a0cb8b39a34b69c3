// Package wallet is the application in a cell: accounts, their ledgers,
// idempotency keys, holds, and transfers between cells.
//
// A gateway builds a [Command] and reads a [Result]. The cell's home runs the
// command on a [Machine], which is deterministic and does no I/O of its own.
//
// One account decides each request, in one log entry. Whatever must happen to another
// account is a message of package outbox, which is credited or returned once. A message that
// a forced promotion made its receiver pass over is returned too, so that no money is made.
//
// The rows that grow with history are never changed: see [Schema]. So a return, a refund
// and the end of a hold are each a new row, and not a mark on an old one.
package wallet
