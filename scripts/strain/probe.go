//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/history"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
)

const (
	probeEvery, probeFor = 100 * time.Millisecond, 6 * time.Second
	// probeUsers are kept from the load, and are enough to have one in each cell.
	probeUsers = 4096
	// never stands for the time of what did not happen.
	never = time.Hour
)

// probe times the write outage as `cellgate bench` does, but on a few of the
// stopped cells: probes to all would be more than a slowed store can serve. If
// any gateways get a faulty push, it times them and the others apart.
func (r *run) probe(ctx context.Context, c cut) {
	type group struct {
		site       string
		pushFaults bool
	}
	groups := map[group][]lab.Node{}
	for _, n := range r.info.Gateways() {
		if g := (group{n.Site, n.PushFaults}); n.Site != c.site {
			groups[g] = append(groups[g], n)
		}
	}
	var mu sync.Mutex
	var streams sync.WaitGroup
	outages := map[bool][]time.Duration{}
	for _, account := range r.probeAccounts(c) {
		for g, gateways := range groups {
			streams.Go(func() {
				outage := r.timeOutage(ctx, gateways, account) - c.at
				mu.Lock()
				defer mu.Unlock()
				outages[g.pushFaults] = append(outages[g.pushFaults], outage)
			})
		}
	}
	streams.Wait()
	for pushFaults, all := range outages {
		slices.Sort(all)
		fmt.Printf("write outage (push faults: %v): %.2f s; median of %d, %.2f s\n",
			pushFaults, all[len(all)-1].Seconds(), len(all), all[len(all)/2].Seconds())
	}
}

// probeAccounts has one account in each of r.probed cells, spread over those stopped.
func (r *run) probeAccounts(c cut) (accounts []history.Account) {
	var byCell [cell.Count]history.Account
	for i := range probeUsers {
		account := history.Users.Account(uint64(r.spareUsers + i))
		byCell[account.Cell()] = account
	}
	for id, stopped := range c.stopped {
		if stopped {
			accounts = append(accounts, byCell[id])
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(accounts), func(i, j int) { accounts[i], accounts[j] = accounts[j], accounts[i] })
	return accounts[:min(r.probed, len(accounts))]
}

// timeOutage returns when a probe was first acknowledged with none failing later.
func (r *run) timeOutage(ctx context.Context, gateways []lab.Node, account history.Account) time.Duration {
	endpoints, err := lab.Info{Token: r.info.Token, Nodes: gateways}.Target().Endpoints()
	if err != nil {
		return never
	}
	var probes sync.WaitGroup
	acked := make([]time.Duration, probeFor/probeEvery)
	for i := range acked {
		probes.Go(func() {
			conn := endpoints[rand.IntN(len(endpoints))].Conn(2 * probeFor)
			defer conn.Close()
			deposit := history.Request{Op: history.Deposit, Account: account, Amount: 1, Key: history.Key(rand.Uint64() >> 1)}
			response, err := conn.Send(ctx, history.RunAt(r.start), &deposit, 0)
			if acked[i] = never; err == nil && response.Answer(deposit.Op).Code.Decided() {
				acked[i] = r.load.Elapsed()
			}
		})
		load.Sleep(ctx, probeEvery)
	}
	probes.Wait()
	first := never
	for _, at := range slices.Backward(acked) {
		if at == never {
			break
		}
		first = min(first, at)
	}
	return first
}
