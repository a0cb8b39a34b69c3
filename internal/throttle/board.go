package throttle

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
)

const (
	// A node passes a bulletin on for relayTime after it first hears it, and knows it
	// again for keepTime. So one that is no longer renewed dies out.
	relayTime, keepTime = time.Second, 10 * time.Second
	// Each fadeTime without news doubles the chances, so that no level outlasts its cause.
	fadeTime = time.Second
	// repeatTime is how long a store goes on saying that it no longer throttles. A
	// quiet gateway may hear from nobody within one relayTime.
	repeatTime = 3 * time.Second
	// tellGap is the least time between two tellings to one peer.
	tellGap = 25 * time.Millisecond
	// maxBulletins bounds a message and a Board. No more stores than this can be homes.
	maxBulletins = cell.Count
)

var congested = ForDelay(25 * time.Millisecond)

// Bulletin is one store's word on its levels.
type Bulletin struct {
	Store cell.NodeID
	// Seq orders one store's bulletins. It wraps round.
	Seq uint16
	// Floor is the level for every request that needs the store, as home or as standby.
	Floor Level
	// Levels has two bytes for each throttled cell: its id and its Level.
	Levels []byte
}

// Throttles reports whether it sets any level.
func (b *Bulletin) Throttles() bool { return b.Floor > 0 || len(b.Levels) > 0 }

// CodeBulletins gives the layout of a list of them.
func CodeBulletins(c *codec.Coder, v *[]Bulletin) {
	codec.Slice(c, v, maxBulletins, func(c *codec.Coder, b *Bulletin) {
		codec.Uint(c, &b.Store)
		codec.Uint(c, &b.Seq)
		codec.Uint(c, &b.Floor)
		if codec.Bytes(c, &b.Levels); c.Reading() && len(b.Levels) > 2*cell.Count {
			c.Fail()
		}
	})
}

// Board holds the newest bulletin of each store that has lately throttled.
//
// One of 2,000 gateways hears from a given store only every few seconds, but from
// some store many times a second. So requests and replies carry all the bulletins
// that their sender knows, and news reaches everyone in three hops and no new packet.
//
// The zero Board is empty. It is not safe for concurrent use.
type Board struct {
	// posts is in order of store.
	posts []post
	// changed is when a bulletin was last new, and issueUntil when Issue may fall silent.
	changed, issueUntil time.Duration
}

type post struct {
	Bulletin
	heard time.Duration
}

func (b *Board) find(store cell.NodeID) (int, bool) {
	return slices.BinarySearchFunc(b.posts, store, func(p post, id cell.NodeID) int { return int(p.Store) - int(id) })
}

// Hear keeps the bulletins that are new.
func (b *Board) Hear(now time.Duration, bulletins ...Bulletin) {
	for _, news := range bulletins {
		if len(b.posts) == maxBulletins {
			b.posts = slices.DeleteFunc(b.posts, func(p post) bool { return now-p.heard > keepTime })
		}
		switch i, known := b.find(news.Store); {
		case known && int16(news.Seq-b.posts[i].Seq) <= 0 && now-b.posts[i].heard <= keepTime:
			continue
		case known:
			b.posts[i] = post{news.clone(), now}
		case len(b.posts) < maxBulletins:
			b.posts = slices.Insert(b.posts, i, post{news.clone(), now})
		}
		b.changed = now
	}
}

// clone lets go of the message that the bulletin came in.
func (b *Bulletin) clone() Bulletin { return Bulletin{b.Store, b.Seq, b.Floor, slices.Clone(b.Levels)} }

// Tell returns what is news to a peer, and notes in told that it has had it.
func (b *Board) Tell(now time.Duration, told *time.Duration) (news []Bulletin) {
	if !b.Fresh(now) || b.changed < *told || now < *told+tellGap {
		return nil
	}
	for _, p := range b.posts {
		if p.heard >= *told && now-p.heard < relayTime {
			news = append(news, p.Bulletin)
		}
	}
	*told = now
	return news
}

// Level returns the level that a store has set for a cell.
func (b *Board) Level(now time.Duration, store cell.NodeID, id cell.ID) Level {
	i, known := b.find(store)
	if !known || now-b.posts[i].heard > keepTime {
		return 0
	}
	p := &b.posts[i]
	level := p.Floor
	for pair := p.Levels; len(pair) >= 2; pair = pair[2:] {
		if cell.ID(pair[0]) == id {
			level = max(level, Level(pair[1]))
			break
		}
	}
	return level.Less(Halving * int((now-p.heard)/fadeTime))
}

// Stale reports whether a store has a level that it has not just renewed.
func (b *Board) Stale(now time.Duration, store cell.NodeID) bool {
	i, known := b.find(store)
	return known && b.posts[i].Throttles() && now-b.posts[i].heard >= relayTime
}

// Lift ends a store's levels until it next sets one.
func (b *Board) Lift(store cell.NodeID) {
	if i, known := b.find(store); known {
		b.posts[i].Floor, b.posts[i].Levels = 0, nil
	}
}

// Congested reports whether a store has just said that all its messages queue on the way in.
func (b *Board) Congested(now time.Duration, store cell.NodeID) bool {
	i, known := b.find(store)
	return known && b.posts[i].Floor >= congested && now-b.posts[i].heard < relayTime
}

// Issue posts a store's own bulletin, if it or the last one heard in its name has
// lately throttled. It is numbered after that one, which may be from before a restart,
// or an old one that a paused node has set going again.
func (b *Board) Issue(now time.Duration, own Bulletin) {
	var last Bulletin
	if i, known := b.find(own.Store); known {
		last = b.posts[i].Bulletin
	}
	if own.Throttles() || last.Throttles() {
		b.issueUntil = now + repeatTime
	}
	if own.Seq = last.Seq + 1; now < b.issueUntil {
		b.Hear(now, own)
	}
}

// Fresh reports whether Tell may have anything to say.
func (b *Board) Fresh(now time.Duration) bool { return len(b.posts) > 0 && now-b.changed < relayTime }
