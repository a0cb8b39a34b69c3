// Package route is the pure core of gateways and routers.
//
//	Dispatcher (gateway) -> Router (host's) -> Router (concentrator) -> Router (site's) -> store
//
// A Dispatcher takes callers' requests, sends them to their cells' homes, holds
// them through a switch, and knows what may be said about each one when it ends.
// A Router passes attempts on, so that those of many gateways share packets. Any
// level of routers may be left out. Both keep the newest route of each cell and
// choose their next hop in the same way, which is their uplink. Bodies are opaque.
//
// Safety never rests on the routes: a store fences every attempt by its epoch.
// What does rest on this package is the meaning of a refusal. A write is refused
// only when none of its attempts can still take effect. For that each msg.Request
// must reach a store at most once, under the gateway's stamp. So only a Dispatcher
// tries again, and a Router refuses only what it has not forwarded. The network may
// lose, delay and reorder requests, and may repeat any other message.
//
// Holding has a cost: a caller's connection and memory stay in use for the
// length of a switch. Limits bounds that.
package route
