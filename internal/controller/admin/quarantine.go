package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const codePoison = "poison"

// Quarantine is the calls of the application that are not run, since each has hung or killed a process.
type Quarantine struct {
	Calls []QuarantinedCall `json:"calls"`
	// Closed names the operations that are refused whatever their input, since many of their calls are in the list.
	Closed []string `json:"closed"`
	// AtGateways names some of the requests that gateways have barred, each for itself, until it is restarted.
	AtGateways []string `json:"at_gateways"`
}

// QuarantinedCall is one that stores do not run.
type QuarantinedCall struct {
	// ID names it to `quarantine retry` and `quarantine drop`.
	ID   uint64  `json:"id"`
	Cell cell.ID `json:"cell"`
	Kind string  `json:"kind"`
	// Operation and Subject are the application's words for it, and Call is all of that in one line.
	Operation string `json:"operation"`
	Subject   string `json:"subject"`
	Call      string `json:"call"`
	Cause     string `json:"cause"`
	// Store is the one that it hit, whose log has its stack.
	Store   string    `json:"store"`
	Since   time.Time `json:"since"`
	Dropped bool      `json:"dropped"`
}

func poison(s *Status) string {
	var calls []string
	for _, c := range s.Quarantine.Calls {
		if !c.Dropped {
			calls = append(calls, fmt.Sprintf("call %d %s (%s)", c.ID, c.Cause, c.Call))
		}
	}
	for _, request := range s.Quarantine.AtGateways {
		calls = append(calls, "at a gateway, "+request)
	}
	if len(calls) == 0 {
		return ""
	}
	detail := "quarantined: " + some(calls)
	if len(s.Quarantine.Closed) > 0 {
		detail += "; closed to all callers: " + strings.Join(s.Quarantine.Closed, ", ")
	}
	return detail + "; see `cellgate quarantine list`"
}
