// Package cli turns an application into a program.
package cli

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/command"
)

// Main runs the command line and exits. The program has the four roles (gateway, router,
// store and controller), the operator's commands, and the lab.
func Main(app cellgate.App) { command.Main(command.Root(app)) }
