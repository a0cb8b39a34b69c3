package msg

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestMergedSummariesKeepTheirBound(t *testing.T) {
	const parts, each = 200, 500
	random, exact := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, 1e6), map[string]uint64{}
	var sum Top
	for range parts {
		part := map[string]uint64{}
		for range each {
			name := fmt.Sprint(random.Uint64())
			part[name]++
			exact[name]++
		}
		sum.Add(Top{TopPayees: Summarize(part)}, 1)
	}
	got := map[string]uint64{}
	for _, h := range sum[TopPayees] {
		got[h.Name] = h.Count
	}
	if len(got) > MaxHitters || sum[TopPayees][0].Name != "0" {
		t.Errorf("the summary is %v", sum[TopPayees])
	}
	for name, count := range exact {
		if got[name] > count || count-got[name] > parts*each/(MaxHitters+1) {
			t.Errorf("%s came %d times, and is counted %d", name, count, got[name])
		}
	}
}
