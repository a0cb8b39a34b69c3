package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

func each[T, U any](items []T, f func(T) U) []U {
	results := make([]U, len(items))
	for i, item := range items {
		results[i] = f(item)
	}
	return results
}

func where[T any](items []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !keep(item) })
}

// distinct keeps the first of each value.
func distinct[T comparable](items []T) []T {
	seen := map[T]int{}
	return where(items, func(item T) bool { seen[item]++; return seen[item] == 1 })
}

// top returns the n largest items, the largest first.
func top[T any](items []T, n int, size func(T) float64) []T {
	sorted := slices.SortedStableFunc(slices.Values(items), func(a, b T) int { return cmp.Compare(size(b), size(a)) })
	return sorted[:min(n, len(sorted))]
}

// spread gives the median and the most.
func spread[T any](items []T, decimals int, value func(T) float64) string {
	v := each(items, value)
	slices.Sort(v)
	if len(v) == 0 {
		return "n/a"
	}
	return fmt.Sprintf("%.*f/%.*f", decimals, (v[(len(v)-1)/2]+v[len(v)/2])/2, decimals, v[len(v)-1])
}

// progress gives the time by which half of the items had finished, nine tenths of them, and all.
func progress[T any](items []T, finished func(T) float64) string {
	v := each(items, finished)
	slices.Sort(v)
	if len(v) == 0 {
		return "n/a"
	}
	return fmt.Sprintf("%.2f/%.2f/%.2f", v[(len(v)-1)/2], v[(9*len(v)-1)/10], v[len(v)-1])
}

// counted lists counts, the largest first.
func counted[N int64 | float64](counts map[string]N) string {
	names := top(slices.Sorted(maps.Keys(counts)), len(counts), func(name string) float64 { return float64(counts[name]) })
	return strings.Join(each(names, func(name string) string { return fmt.Sprintf("%s %.0f", name, float64(counts[name])) }), ", ")
}
