// Package admission is the pure core of overload control, for gateways, routers and stores.
//
// Refusing a request costs a small machine nearly as much as serving it, so excess work
// must not travel. Each hop has three parts:
//
//	sender: Queue -> Window  ---- requests --->  receiver: Queue -> Granter
//	                   ^------------- credit --------------------------'
//
// A Queue decides who goes next, and who has waited too long. A Window bounds what a sender
// has on its way. A Granter sizes its senders' windows by the standing wait in its own queue.
// A router is a receiver and a sender with one Queue, so a store's backlog moves back to the
// gateways' hosts. docs/overload.md states the law.
//
// Nothing here is needed for safety, and nothing is safe for concurrent use.
package admission
