package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Traffic is the answer to GET /v1/traffic: a sample for each of the last 300
// seconds, oldest first. With ?after=MILLIS it has only those of a later Unix time.
type Traffic struct {
	// Now is the member's clock, which the samples' times are on.
	Now     time.Time `json:"now"`
	Samples []Sample  `json:"samples"`
	// Collects names the sites whose gateways report to this member. It hears of the others from other members.
	Collects []string `json:"collects"`
}

// Sample has the wallet requests of each site's gateways. It leaves out a site
// that the member had no report from.
type Sample struct {
	Time  time.Time       `json:"time"`
	Sites map[string]Flow `json:"sites"`
	// Silent names the sites that are left out although they have gateways.
	Silent []string `json:"silent,omitempty"`
	// FailedByCell has the failures of all sites that their gateways have put down to a cell.
	FailedByCell map[cell.ID]float64 `json:"failed_by_cell,omitempty"`
}

// Flow is requests a second. Failed are those answered with 429, or from 500 up.
type Flow struct {
	Answered      float64 `json:"answered"`
	Failed        float64 `json:"failed"`
	SlowestMillis int64   `json:"slowest_ms"`
}

// Traffic returns a member's samples that are later than a time.
func (c *Client) Traffic(ctx context.Context, member string, after time.Time) (*Traffic, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answer := new(Traffic)
	return answer, c.call(ctx, member, http.MethodGet, fmt.Sprint("/v1/traffic?after=", max(after.UnixMilli(), 0)), nil, answer)
}

// Members is the answer to GET /v1/members.
type Members struct {
	Members []Member `json:"members"`
	// Config is the path of the configuration file, on the machine that answers.
	Config string `json:"config"`
}

// Member says where a member serves this API.
type Member struct {
	Name string `json:"name"`
	Site string `json:"site"`
	URL  string `json:"url"`
}

// MembersOf lists a cluster's members, from the configuration at a path.
func MembersOf(cfg *config.Cluster, path string) Members {
	list := Members{Config: path}
	for _, m := range cfg.Members() {
		list.Members = append(list.Members, Member{m.Name, m.SiteName, cfg.URL(m)})
	}
	return list
}
