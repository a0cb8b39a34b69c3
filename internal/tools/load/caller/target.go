package caller

import (
	"crypto/tls"
	"errors"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Gateway is a gateway's base URL and its site.
type Gateway struct {
	URL  string
	Site string
}

// Target is a cluster as its clients see it.
type Target struct {
	Gateways []Gateway
	Token    string
	Regions  cell.Regions
	// TLS is used for HTTPS gateways. Nil trusts the system's roots.
	TLS *tls.Config
}

// Endpoints returns an endpoint for each gateway, in order.
func (t Target) Endpoints() ([]*Endpoint, error) {
	if len(t.Gateways) == 0 {
		return nil, errors.New("there is no gateway to send to")
	}
	endpoints := make([]*Endpoint, len(t.Gateways))
	for i, g := range t.Gateways {
		var err error
		endpoints[i], err = NewEndpoint(g.URL, t.Token, t.TLS)
		if err != nil {
			return nil, err
		}
		endpoints[i].regions = t.Regions
	}
	return endpoints, nil
}
