package replica

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// AnswerQuery answers a gateway's question from the routes that a store knows.
// A driver answers every one, even with no route: it is also the gateway's probe.
func AnswerQuery(q *msg.RouteQuery, route func(cell.ID) cell.Route) *msg.Routes {
	answer := &msg.Routes{}
	for _, id := range q.Cells {
		answer.Routes = append(answer.Routes, route(id))
	}
	for id := 0; len(q.Cells) == 0 && id < cell.Count; id++ {
		answer.Routes = append(answer.Routes, route(cell.ID(id)))
	}
	return answer
}
