//go:build !linux

package files

func identifyOnDisk(string) ID { return ID{} }
