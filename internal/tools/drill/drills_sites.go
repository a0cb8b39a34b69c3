package drill

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

var siteDrills = []Drill{
	{
		Name: "site-cut", Set: Quick, Summary: "a site is cut off while its callers go on, and is healed",
		consumes: true,
		script: func(r *run) {
			r.cut("c")
			r.resumes()
			r.refusedAt("c")
		},
	},
	{
		Name: "site-cut-long", Set: CI, Summary: "the leader's site is cut off for 43 s, and then takes its cells back unaided",
		script: func(r *run) {
			r.unnoticed(func() {
				r.cut(r.leader().Site)
				r.resumes()
			})
			r.calm(43 * time.Second)
			r.heal()
			r.whole()
			r.settles()
		},
	},
	{
		Name: "site-kill", Set: CI, Summary: "each site in turn is killed and restarted",
		consumes: true,
		script:   eachSite(func(r *run, site string) { r.kill(site) }),
	},
	{
		Name: "site-freeze", Set: CI, Summary: "each site in turn is frozen and woken",
		script: eachSite(func(r *run, site string) { r.freeze(site) }),
	},
	{
		Name: "double-delay", Set: CI, Summary: "at twice the delay, nothing moves without cause, and each site in turn is cut off",
		shape: lab.Options{DelayScale: 2},
		script: func(r *run) {
			r.calm(10 * time.Second)
			eachSite((*run).cut)(r)
		},
	},
	{
		Name: "three-sites", Set: CI, Summary: "each of three sites in turn is cut off, and status says what is then at risk",
		shape: lab.Options{Sites: 3},
		script: eachSite(func(r *run, site string) {
			r.unnoticed(func() {
				r.cut(site)
				r.resumes()
			})
			r.refusedAt(site)
			r.finds("no_third_site")
			if len(r.working(cell.RoleController)) == cell.Quorum {
				r.finds("no_member_to_spare")
			}
		}),
	},
	{
		Name: "three-sites-killed", Set: All, Summary: "each of three sites in turn is killed, and then a store at another, whose cells stay within two sites",
		shape: lab.Options{Sites: 3, Stores: 2}, seeded: true,
		script: eachSite(func(r *run, site string) {
			r.kill(site)
			r.whole()
			r.kill(store(r.busiest(site)))
		}),
	},
	{
		Name: "three-sites-link-cut", Set: All, Summary: "link-cut on three sites",
		shape:  lab.Options{Sites: 3},
		script: linkCuts(bothWays),
	},
	{
		Name: "seven-sites", Set: CI, Summary: "of seven sites, one without a member is cut off, then the leader's, and then the link between two without",
		shape: lab.Options{Sites: 7},
		script: func(r *run) {
			r.awaitStatus(patience, "a status with no finding", func(s *admin.Status) error {
				if len(s.Findings) > 0 {
					return errors.New(s.Findings[0].Detail)
				}
				return nil
			})
			for _, site := range []string{"g", r.leader().Site} {
				r.unnoticed(func() {
					r.cut(site)
					r.resumes()
				})
				r.refusedAt(site)
				r.heal()
				r.whole()
			}
			r.settles()
			r.cutLink("f", "g", bothWays)
			r.resumes()
		},
	},
	{
		Name: "heal-midway", Set: CI, Summary: "a cut is healed as soon as cells enter each of the five states",
		script: func(r *run) {
			for _, state := range states {
				r.until(state, func() { r.cut(r.busiest()) })
				r.heal()
				r.whole()
			}
		},
	},
	{
		Name: "flap", Set: CI, Summary: "a site comes and goes every few seconds, which moves each cell only a few times, and then dies",
		script: func(r *run) {
			r.movesAtMost(5, func() {
				for range 10 {
					r.cut("b")
					r.sleep(time.Second)
					r.heal()
					r.sleep(time.Second + time.Duration(r.random.IntN(3))*time.Second)
				}
			})
			r.kill("b")
			r.resumes()
		},
	},
	{
		Name: "second-site", Set: CI, Summary: "a second site is lost while the first is still away",
		seeded: true,
		script: func(r *run) {
			r.kill("a")
			r.whole()
			r.cut("d")
			r.resumes()
			r.calm(3 * time.Second)
		},
	},
	{
		Name: "second-site-midway", Set: CI, Summary: "a second site is lost in each state of the first one's failover",
		seeded: true,
		script: func(r *run) {
			for _, state := range []cell.State{cell.CatchingUp, cell.Open, cell.Serving} {
				first := r.busiest()
				second := r.busiest(first)
				r.until(state, func() { r.cut(first) })
				r.cut(second)
				r.resumesWhereItCan()
				r.heal()
				r.whole()
			}
		},
	},
	{
		Name: "pair-lost", Set: Quick, Summary: "cells that lose both of their pair wait and say why, and no spare or restarted member is guessed to be current",
		consumes: true,
		script: func(r *run) {
			r.kill(store("a"), store("b"))
			r.waits(failover.WaitPairDown, "a", "b")
			r.start(store("b"))
			r.waits(failover.WaitUnverified, "a", "b")
		},
	},
	{
		Name: "stale-copy-first", Set: CI, Summary: "a former standby returns before the present pair, and is not promoted",
		script: func(r *run) {
			r.kill(store("b"))
			r.whole()
			r.kill(store("a"), store("c"))
			r.start(store("b"))
			r.waits(failover.WaitPairDown, "a", "c")
		},
	},
	{
		Name: "kill-everything", Set: Quick, Summary: "every node gets SIGKILL at once",
		consumes: true,
		script: func(r *run) {
			r.kill(r.sites...)
			r.start(r.sites...)
		},
	},
}

var states = []cell.State{cell.Isolated, cell.CatchingUp, cell.Promoted, cell.Open, cell.Serving}

// eachSite loses the busiest site, until each has had its turn.
func eachSite(lose func(r *run, site string)) func(*run) {
	return func(r *run) {
		var done []string
		for range r.sites {
			site := r.busiest(done...)
			done = append(done, site)
			lose(r, site)
			r.resumes()
			r.calm(2 * time.Second)
			r.repair()
			r.whole()
		}
	}
}

var linkDrills = []Drill{
	{
		Name: "link-cut", Set: CI, Summary: "one link is cut both ways: its pairs are repaired once, and gateways go round it",
		script: linkCuts(bothWays),
	},
	{
		Name: "link-cut-one-way", Set: CI, Summary: "the same, with the link cut in one direction",
		script: linkCuts(oneWay),
	},
	{
		Name: "lossy-network", Set: CI, Summary: "2% loss and 20 ms of jitter cause no failover, and do not hide a real loss",
		script: func(r *run) {
			r.noFailover(func() {
				r.degrade(2, 20*time.Millisecond)
				r.sleep(time.Minute)
			})
			r.cut("e")
			r.resumes()
		},
	},
	{
		Name: "stale-gateways", Set: CI, Summary: "gateways get their routes 10 s late, and then not at all, through three failovers",
		shape: lab.Options{PushShare: 0.6},
		script: func(r *run) {
			r.delayPush(10 * time.Second)
			r.kill(store("a"))
			r.whole()
			r.blockPush()
			r.start(store("a"))
			r.whole()
			r.freeze(store("b"))
			r.whole()
			r.cut("e")
			r.resumes()
		},
	},
	{
		Name: "frozen-home-wakes", Set: CI, Summary: "a frozen home wakes beside a gateway whose routes are as old as its own, and serves nothing",
		shape: lab.Options{PushShare: 1},
		script: func(r *run) {
			r.blockPush()
			r.freeze("a")
			r.cut("a")
			r.resumes()
			r.wake("a")
			r.refusedAt("a")
			r.heal()
			r.blockPush()
			r.whole()
			r.freeze(store("d"), gateway("d"), gateway("e"))
			r.resumes()
			r.wake(store("d"), gateway("d"), gateway("e"))
			r.resumes()
		},
	},
	{
		Name: "gateway-sleeps", Set: All, Summary: "a gateway sleeps through two minutes of failovers, and wakes with the controller out of reach",
		shape: lab.Options{PushShare: 1},
		script: func(r *run) {
			r.freeze(gateway("e"))
			for r.now() < 2*time.Minute {
				r.kill(store(r.busiest()))
				r.resumes()
				r.repair()
				r.whole()
				r.sleep(15 * time.Second)
			}
			r.blockPush()
			r.kill(store(r.busiest()))
			r.wake(gateway("e"))
			r.resumes()
		},
	},
}

// linkCuts cuts a link into the leader's site, one out of it, and one elsewhere.
func linkCuts(d direction) func(*run) {
	return func(r *run) {
		for turn := range 3 {
			leader := r.leader().Site
			other := r.busiest(leader)
			link := [][2]string{{other, leader}, {leader, other}, {other, r.busiest(leader, other)}}[turn]
			r.cutLink(link[0], link[1], d)
			r.resumes()
			r.whole()
			term := r.status().Term
			r.calm(8 * time.Second)
			r.demand(r.status().Term == term, "the controller is still holding elections")
			r.heal()
			r.whole()
		}
	}
}
