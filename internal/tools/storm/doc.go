// Package storm has benchmarks of retry storms on real processes. They need Linux, and docs/testing.md says how to run them.
//
// The nodes under test share one core with some busy loops, so that the other cores can offer them several times
// their capacity. That is what they serve to callers who always have a few thousand requests open.
package storm
