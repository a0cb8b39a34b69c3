// Package load sends wallet traffic to gateways, and records every attempt and
// its answer for package check.
//
// The traffic is open loop: requests fall due on a schedule that no answer can
// slow. What the generator itself drops or sends late is counted apart from
// what the service fails.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

// Target and its Gateways say where the load goes.
type (
	Target  = caller.Target
	Gateway = caller.Gateway
)

// Workload names a mix of requests.
type Workload string

// The workloads.
const (
	// Reference is 70% balance reads, 10% history reads, 14% transfers, 3%
	// deposits and 3% withdrawals, on a mild Zipf plus a few very hot accounts.
	Reference Workload = "reference"
	// Peers is 70% balance reads and 30% deposits on Zipf 0.99, as other
	// databases are usually measured.
	Peers Workload = "peers"
	// Transfers is nothing else, on a mild Zipf. It asks the most of stores.
	Transfers Workload = "transfers"
	// Hot is a closed loop of deposits to one account, from its home site.
	Hot Workload = "hot"
	// Payee is transfers to one account, and Payer is transfers from it. A few requests concern its cell-mates, or other cells.
	Payee Workload = "payee"
	Payer Workload = "payer"
	// Regional is the Reference mix, for a cluster with regions. User i is in the region i modulo their
	// number, like eu:user-0, and each request goes to its cell's home site.
	Regional Workload = "regional"
	// Commerce uses every feature of the wallet, on accounts that it opens. It is for finding bugs, and not for measuring.
	Commerce Workload = "commerce"
	// Cards is like it, for policies, forced debits, pockets and adjusted holds.
	Cards Workload = "cards"
)

var workloads = []Workload{Reference, Peers, Transfers, Hot, Payee, Payer, Regional, Commerce, Cards}

func (w Workload) hasMarkets() bool { return w == Commerce || w == Cards }

// DefaultConnections leaves room for the record's files in a process that may open 20,000.
const DefaultConnections = 16_000

// DefaultStreams lets a process at 100,000 requests a second have all of them held for two seconds.
const DefaultStreams = 200_000

// DefaultHangUp is how long a storm's callers wait for an answer.
const DefaultHangUp = time.Second

const maxRate = 100_000_000

// Options describes one client's part in a run.
type Options struct {
	Target
	// Dir is the record's folder.
	Dir string
	// Users is the number of accounts, from user-0, that exist already.
	Users    int
	Workload Workload
	// Merchant is the share of the requests that are transfers to user-0, in place of the workload's.
	Merchant float64
	// Rate is the requests a second of all clients together.
	Rate float64
	// Callers is the Hot workload's requests in flight, of all clients together.
	Callers int
	// Duration is how long requests fall due. Zero means until Stop.
	Duration time.Duration
	// Client is this process's index among the run's Clients, which all need
	// the same Start. A zero Start means as soon as the connections are open.
	Client, Clients int
	Start           time.Time
	// Seed fixes the requests and their schedule. Zero draws a fresh one.
	Seed uint64
	// Storm, if set, makes callers impatient. They send no Cellgate header, hang up
	// after HangUp, and retry at once until they offer this multiple of the new requests.
	Storm float64
	// HangUp includes any wait for a connection. Zero means DefaultHangUp.
	HangUp time.Duration
	// StormFrom and StormUntil confine the storm to part of the run, outside
	// which callers are polite. A zero StormUntil means to the end.
	StormFrom, StormUntil time.Duration
	// Surge, if set, multiplies the rate from SurgeFrom until SurgeUntil. A zero
	// SurgeUntil means to the end.
	Surge                 float64
	SurgeFrom, SurgeUntil time.Duration
	// ProbeEvery is how often each site writes to each cell, from ProbeAfter on.
	// Zero means never. The clients divide the cells, so each needs a gateway in
	// every site, unless ProbeAll has it write to every cell from the sites it has.
	ProbeEvery, ProbeAfter time.Duration
	ProbeAll               bool
	// Probers, if set, is how many of the last clients send all the probes and
	// nothing else. The others share the rate.
	Probers int
	// Balanced has the load act as a strict load balancer. It sends nothing, not
	// even a probe, to a gateway that is not ready while another is, and drops its
	// idle connections to that gateway.
	Balanced bool
	// LeastBusy sends each request to the less busy of two gateways of a site, as a balancer
	// that counts connections would. It keeps one slow host from setting the p99. It is off
	// because callers without a balancer do meet that host; turn it on to measure a site
	// that has one. See journal/gateway-overload.md.
	LeastBusy bool
	// HTTP2 sends requests as streams of a few connections, and a hang-up as a reset.
	HTTP2 bool
	// Called, if set, has the Go client send the Reference workload, with its own retries and at several times
	// the cost. It is told of each call, from many goroutines.
	Called func(Call)
	// Connections bounds this process's connections, or with HTTP2 its streams. Zero means DefaultConnections or DefaultStreams.
	Connections int
}

func (o Options) withDefaults() Options {
	o.Workload = cmp.Or(o.Workload, Reference)
	o.Clients = cmp.Or(o.Clients, 1)
	o.Seed = cmp.Or(o.Seed, rand.Uint64())
	if o.HTTP2 {
		o.Connections = cmp.Or(o.Connections, DefaultStreams)
	}
	o.Connections = cmp.Or(o.Connections, DefaultConnections)
	o.HangUp = cmp.Or(o.HangUp, DefaultHangUp)
	return o
}

// Validate reports what is wrong with the options, apart from the target.
func (o Options) Validate() error {
	o = o.withDefaults()
	switch {
	case !slices.Contains(workloads, o.Workload):
		return fmt.Errorf("unknown workload %q: use one of %v", o.Workload, workloads)
	case o.Workload.SinglesOut() && o.Users < leastUsersBesideHot:
		return fmt.Errorf("the %s workload needs at least %d users", o.Workload, leastUsersBesideHot)
	case o.Workload.hasMarkets() && (o.Storm != 0 || o.Surge != 0 || o.LeastBusy):
		return errors.New("the commerce and cards workloads have no storm, surge or balancing")
	case !(o.Merchant >= 0 && o.Merchant <= 1) || o.Merchant > 0 && o.Workload != Reference && o.Workload != Transfers:
		return errors.New("the merchant's share must be from 0 to 1, and needs the reference or transfers workload")
	case o.Called != nil && (o.Workload != Reference || o.Regions != nil || o.Storm != 0 || o.ProbeEvery != 0):
		return errors.New("the Go client sends only the reference workload, with no regions, storm or probes")
	case o.Users < 2:
		return errors.New("there must be at least 2 users")
	case !(o.Rate >= 0 && o.Rate <= maxRate):
		return fmt.Errorf("the rate must be from 0 to %d", maxRate)
	case o.Duration < 0 || o.ProbeEvery < 0 || o.ProbeAfter < 0 || o.HangUp < 0:
		return errors.New("a duration cannot be negative")
	case o.Clients > history.MaxClients || o.Client < 0 || o.Client >= o.Clients:
		return fmt.Errorf("client %d/%d: the index must be below the count, which is at most %d", o.Client, o.Clients, history.MaxClients)
	case o.Clients > 1 && o.Start.IsZero():
		return errors.New("several clients need an agreed start")
	case o.Probers < 0 || o.Probers >= o.Clients || o.Probers > 0 && (o.ProbeAll || o.Workload == Hot):
		return errors.New("the probers must be fewer than the clients, and go with neither probing all cells nor the hot workload")
	case o.Storm != 0 && !(o.Storm >= 1):
		return errors.New("a storm must be a multiple of at least 1")
	case o.Surge != 0 && !(o.Surge >= 1 && o.Surge*o.Rate <= maxRate):
		return fmt.Errorf("a surge must be a multiple of at least 1, and keep the rate within %d", maxRate)
	case o.SurgeFrom < 0 || o.SurgeUntil != 0 && o.SurgeUntil <= o.SurgeFrom:
		return errors.New("a surge must begin within the run, and end after it begins")
	case o.StormFrom < 0 || o.StormUntil != 0 && o.StormUntil <= o.StormFrom:
		return errors.New("a storm must begin within the run, and end after it begins")
	case o.Connections < 0 || o.Workload == Hot && (o.Callers < 1 || o.Callers > o.Connections*o.Clients):
		return errors.New("the callers must number from 1 to the limit on connections")
	}
	return nil
}

// user returns one of the workload's users.
func (o *Options) user(index int) history.Account {
	if o.Workload == Regional {
		return history.RegionalUser(index, o.Regions)
	}
	return history.Users.Account(uint64(index))
}

// storming reports whether callers are impatient at a time in the run.
func (o *Options) storming(at time.Duration) bool {
	return o.Storm > 0 && during(at, o.StormFrom, o.StormUntil)
}

// multiple is what the rate is multiplied by at a time in the run.
func (o *Options) multiple(at time.Duration) float64 {
	if o.Surge > 0 && during(at, o.SurgeFrom, o.SurgeUntil) {
		return o.Surge
	}
	return 1
}

func during(at, from, until time.Duration) bool { return at >= from && (until == 0 || at < until) }
