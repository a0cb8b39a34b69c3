// Package cellgate is the interface between Cellgate and an application.
//
// An application's data is divided among 256 cells by [CellOf], or by its cluster's [Regions]. The application
// brings an [App]: a deterministic [Machine] that runs one cell, and the HTTP
// endpoints that turn a request into a command for it. It passes that to cli.Main,
// and so builds a program with every role, the operator's commands and the lab.
//
// Cellgate gives each cell one writer at a time, has each write on disk at two
// sites before it is answered, moves cells when a site is lost while it holds
// their requests, and carries messages between cells.
//
// A request takes this way:
//
//	gateway       Endpoint.Parse    HTTP request -> Command
//	cell's home   Machine.Execute   Command.Body -> changes to the state, and a result
//	gateway       Endpoint.Render   result       -> Response
//
// A gateway that does not learn the result of a write sends it again, perhaps to
// another home. So running a command twice must have the effect of running it once.
//
// Package appkit does all of that for plain functions over JSON records, and is
// the place to start. Package wallet uses this interface directly.
package cellgate
