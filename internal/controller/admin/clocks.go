package admin

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/clustertime"
)

// clocksWrong names the nodes whose wall clocks are not being used.
func clocksWrong(s *Status) string {
	var wrong []string
	members := 0
	for _, n := range s.Nodes {
		if n.ClockSkewMillis == nil {
			continue
		}
		if skew := time.Duration(*n.ClockSkewMillis) * time.Millisecond; skew.Abs() > clustertime.Tolerance {
			wrong = append(wrong, n.Name+" is "+describeSkew(skew))
			members += count(n.Role == cell.RoleController)
		}
	}
	switch {
	case wrong == nil:
		return ""
	case members >= cell.Quorum:
		return "most members' wall clocks have jumped, and the cluster keeps its own time for up to an hour before it follows them, " +
			"so if they are wrong, correct them now: " + some(wrong)
	}
	return "a wall clock is wrong, and the cluster's time is used in its place: " + some(wrong)
}

func describeSkew(skew time.Duration) string {
	const day = 24 * time.Hour
	size := skew.Abs().Round(time.Second).String()
	if skew.Abs() >= 2*day {
		size = fmt.Sprintf("%d days", skew.Abs().Round(day)/day)
	}
	if skew < 0 {
		return size + " slow"
	}
	return size + " fast"
}
