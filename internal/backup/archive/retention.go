package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// forGood is the period of the setting that marks an archive's end.
const forGood = 200 * 365 * 24 * time.Hour

var errEnded = errors.New("a later `backup stop` or `backup start` has ended it, and the members have gone back to an earlier setting: run that command again")

// Retention is how far back a restore can go, as it was set at a time.
type Retention struct {
	Period time.Duration
	Since  time.Time
}

func (a *Archive) retentions() string { return a.ID + "/retention/" }

// retentionName holds all of it, and sorts later settings first.
func (a *Archive) retentionName(r Retention) string {
	return fmt.Sprintf("%s%016x-%d", a.retentions(), ^uint64(r.Since.UnixMicro()), r.Period)
}

// PutRetention records a setting, so that a controller which has gone back to an earlier one deletes nothing that it keeps.
func (a *Archive) PutRetention(ctx context.Context, r Retention) error {
	name := a.retentionName(r)
	latest, err := a.getPointer(ctx, a.retained())
	if err == nil {
		err = a.put(ctx, name, nil)
	}
	if err != nil || latest != "" && latest <= name {
		return err
	}
	return a.putPointer(ctx, a.retained(), name)
}

// MarkEnded keeps members that go back to a setting of some time from removing any cut under it. A later setting overrules that.
func (a *Archive) MarkEnded(ctx context.Context, since time.Time) error {
	return a.PutRetention(ctx, Retention{forGood, since.Add(time.Microsecond)})
}

// retained points to the latest setting.
func (a *Archive) retained() string { return a.ID + "/retained" }

// settings names those that are recorded, latest first.
func (a *Archive) settings(ctx context.Context) ([]string, error) {
	latest, err := a.getPointer(ctx, a.retained())
	if err != nil {
		return nil, err
	}
	names, err := a.sorted(ctx, listing{folder: a.retentions()})
	if err == nil && latest != "" && !slices.Contains(names, latest) {
		err = a.confirmGone(ctx, latest)
	}
	return names, err
}

// periodInName gives zero for a stray file.
func periodInName(retention string) time.Duration {
	period, _ := strconv.ParseInt(retention[strings.LastIndexByte(retention, '-')+1:], 10, 64)
	return time.Duration(period)
}

// LastRetention returns the period of the latest setting in this place, or zero.
func (a *Archive) LastRetention(ctx context.Context) (time.Duration, error) {
	names, err := a.settings(ctx)
	names = slices.DeleteFunc(names, func(name string) bool { return periodInName(name) == 0 || periodInName(name) == forGood })
	if err != nil || len(names) == 0 {
		return 0, err
	}
	return periodInName(names[0]), nil
}

// longestSince returns the longest period of a recorded setting and those after it.
func (a *Archive) longestSince(ctx context.Context, r Retention) (longest time.Duration, err error) {
	names, err := a.settings(ctx)
	if err != nil {
		return 0, err
	}
	own := a.retentionName(r)
	for _, name := range names {
		switch period := periodInName(name); {
		case period != forGood || name == own:
			longest = max(longest, period)
		case longest == 0:
			return 0, errEnded
		}
		if name == own {
			return longest, nil
		}
	}
	return 0, a.fault(own, errNotListed)
}
