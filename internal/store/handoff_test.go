package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestATaskThatWaitsForTheDiskHoldsUpNoOtherCell(t *testing.T) {
	for name, cores := range map[string]int{"one core": 1, "four": 4} {
		t.Run(name, func(t *testing.T) {
			s, entered := runningStore(t, cores), make(chan bool)
			ctx, release := context.WithTimeout(t.Context(), 20*time.Second)
			defer release()
			s.workerOf(0).do(task{forCell: true, waits: true, run: func(_ time.Duration, g *replica.Group) {
				entered <- g.Holds(0)
				<-ctx.Done()
			}})
			if !<-entered {
				t.Error("the task ran without its cell")
			}
			for id := 1; id < cell.Count; id++ {
				if err := s.onCell(ctx, cell.ID(id), func(*replica.Group) {}); err != nil {
					t.Fatalf("cell %d had no turn", id)
				}
			}
			release()
			for s.workerOf(0) == s.aside {
				time.Sleep(time.Millisecond)
			}
		})
	}
}

func TestTasksFindCellsThatKeepMoving(t *testing.T) {
	s := runningStore(t, 4)
	ctx, stop := context.WithCancel(t.Context())
	var moving sync.WaitGroup
	defer moving.Wait()
	defer stop()
	moving.Go(func() {
		for ctx.Err() == nil {
			id := cell.ID(rand.N(4))
			s.dealer.deal[id].Store(rand.N(s.dealer.active.Load()))
			_ = onWorkers(ctx, []*worker{s.workerOf(id)}, task{cell: id, forCell: true, waits: true}, func(*replica.Group) {})
		}
	})
	for i := range 50 {
		var visits [cell.Count]int
		err := s.onEachCell(ctx, func(_ *replica.Group, id cell.ID) { visits[id]++ })
		if err != nil || slices.Min(visits[:]) != 1 || slices.Max(visits[:]) != 1 {
			t.Fatalf("the cells were visited %v times: %v", visits, err)
		}
		id, held := cell.ID(i%4), false
		if err := s.onCell(ctx, id, func(g *replica.Group) { held = g.Holds(id) }); err != nil || !held {
			t.Fatalf("a task ran without its cell: %v", err)
		}
	}
}

func TestACellTakesItsMessagesAlongInOrder(t *testing.T) {
	var from, to inbox
	first, second := arrival{m: &msg.Append{Cell: 7}}, arrival{m: &msg.Ack{Cell: 7}}
	other, request := arrival{m: &msg.Append{Cell: 8}}, arrival{m: &msg.Request{Cell: 7, Body: []byte("body")}}
	from.put([]arrival{{m: &msg.Records{}}, first, other, request, second}, 1<<20)
	if _, ok := from.takeCell(7); ok {
		t.Fatal("the cell left ahead of a record")
	}
	from.take(&from.replication, nil, 1)
	taken, _ := from.takeCell(7)
	to.welcome(nil, taken)
	if !slices.Equal(from.replication.arrivals, []arrival{other}) || len(from.requests.arrivals)+from.requests.payloadBytes > 0 {
		t.Errorf("left behind: %v, and %v", from.replication, from.requests)
	}
	if !slices.Equal(to.replication.arrivals, []arrival{first, second}) || !slices.Equal(to.requests.arrivals, []arrival{request}) {
		t.Errorf("taken along: %v, and %v", to.replication, to.requests)
	}
}

func TestALongRefillKeepsNoCellAsideAfterItsOwnTask(t *testing.T) {
	const cells = 10
	s, entered, proceed := runningStore(t, 4), make(chan cell.ID, cells), make(chan struct{})
	defer close(proceed)
	var first cell.ID
	for id := range cell.ID(cells) {
		s.workerOf(id).do(task{cell: id, forCell: true, waits: true, run: func(time.Duration, *replica.Group) {
			entered <- id
			<-proceed
		}})
		// Until the worker is busy with a task, it may hand a cell back whose task is still on its way.
		if id == 0 {
			first = <-entered
		}
		for s.workerOf(id) != s.aside {
			time.Sleep(time.Millisecond)
		}
	}
	quick := make(chan struct{}, 1)
	s.aside.do(task{run: func(time.Duration, *replica.Group) { quick <- struct{}{} }})
	proceed <- struct{}{}
	<-entered
	if s.workerOf(first) == s.aside {
		t.Error("a cell whose task is done waits for those of the others")
	}
	if len(quick) == 0 {
		t.Error("so does a task for all cells, during which none may move")
	}
}
