package scenario

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/consumer"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// tailing calls run, and meanwhile follows one share of the cells' events, if the plan has a consumer.
// Shares begin at different gateways.
func (p Plan) tailing(ctx context.Context, target load.Target, share, shares int, run func() error) (tailed consumer.Tailed, _ error) {
	if !p.Consumer || share >= shares {
		return tailed, run()
	}
	config := client.Config{Token: target.Token, TLS: target.TLS}
	for i := range target.Gateways {
		config.Gateways = append(config.Gateways, target.Gateways[(i+share*len(target.Gateways)/shares)%len(target.Gateways)].URL)
	}
	via, err := client.New(config)
	if err != nil {
		return tailed, err
	}
	defer via.Close()
	ctx, stop := context.WithCancel(ctx)
	ended := make(chan error)
	go func() {
		var err error
		tailed, err = consumer.Tail(ctx, via, fmt.Sprintf("%d-%d", share*cell.Count/shares, (share+1)*cell.Count/shares-1))
		ended <- err
	}()
	err = run()
	stop()
	err = errors.Join(err, <-ended)
	return tailed, err
}
