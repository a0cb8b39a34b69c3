//go:build !linux

package command

func adviseHugePages(int64) {}

func gatherHeap() {}
