package controller

import (
	"net/http"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// getLocate gives the cell of an id, whether or not anything is stored under it.
func (c *controller) getLocate(w http.ResponseWriter, r *http.Request) error {
	id := r.URL.Query().Get("id")
	if id == "" {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the parameter id must be the id of an account")
	}
	writeJSON(w, map[string]cell.ID{"cell": c.node.Config().Topology().Regions.CellOf(id)})
	return nil
}
