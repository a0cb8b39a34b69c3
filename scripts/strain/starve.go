//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// leastQuota is the kernel's. A smaller share needs a longer period.
const leastQuota = time.Millisecond

// starve cuts one store's quota to a share of a core, as `starve store-a1=0.02`,
// or lifts it, as `feed store-a1`. It needs -quota, which makes the store's group.
func (r *run) starve(s step) error {
	store, text, _ := strings.Cut(s.object, "=")
	set := func(file string, value int64) error {
		return os.WriteFile(filepath.Join(quotaGroup(store), file), fmt.Append(nil, value), 0o600)
	}
	if s.verb == "feed" {
		return set("cpu.cfs_quota_us", -1)
	}
	share, err := strconv.ParseFloat(text, 64)
	if err != nil || share <= 0 {
		return errors.New("give a store and its share of a core, as store-a1=0.02")
	}
	period := max(quotaPeriod, time.Duration(float64(leastQuota)/share)).Microseconds()
	return errors.Join(set("cpu.cfs_period_us", period), set("cpu.cfs_quota_us", max(int64(share*float64(period)), leastQuota.Microseconds())))
}
