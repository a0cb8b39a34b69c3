package admin

import (
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// Traffic is the answer to GET /v1/traffic: a sample for each of the last 300
// seconds, oldest first.
type Traffic struct {
	// Now is the member's clock, which the samples' times are on.
	Now     time.Time `json:"now"`
	Samples []Sample  `json:"samples"`
}

// Sample has the wallet requests of each site's gateways. It leaves out a site
// that the member had no report from.
type Sample struct {
	Time  time.Time       `json:"time"`
	Sites map[string]Flow `json:"sites"`
}

// Flow is requests a second. Failed are those answered with 429, or from 500 up.
type Flow struct {
	Answered      float64 `json:"answered"`
	Failed        float64 `json:"failed"`
	SlowestMillis int64   `json:"slowest_ms"`
}

// Members is the answer to GET /v1/members.
type Members struct {
	Members []Member `json:"members"`
}

// Member says where a member serves this API.
type Member struct {
	Name string `json:"name"`
	Site string `json:"site"`
	URL  string `json:"url"`
}

// MembersOf lists a cluster's members.
func MembersOf(cfg *config.Cluster) Members {
	var list Members
	for _, m := range cfg.Members() {
		list.Members = append(list.Members, Member{m.Name, m.SiteName, cfg.URL(m)})
	}
	return list
}
