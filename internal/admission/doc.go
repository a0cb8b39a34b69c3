// Package admission is the pure core of overload control. docs/overload.md states its rules.
//
//	gateway: Bands -> Path  ---- requests ---->  store: Queue, Shedder
//	           ^------------ replies, with a band -------'
//
// Requests wait in a store's Queue. When more come than it can serve, the Shedder picks a band of hashes.
// Replies carry it, and a gateway's Bands refuse the new requests that lie in it. A Path keeps requests out of the
// queues that no store can see: in a full router, a full host or a thin link.
//
// Nothing here is needed for safety, and nothing is safe for concurrent use.
package admission
