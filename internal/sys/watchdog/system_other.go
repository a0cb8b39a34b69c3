//go:build !linux

package watchdog

import "os"

func newSharedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "cellgate-calls")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func runningProgram() (string, error) { return os.Executable() }

func limitAddressSpace(uint64) error { return nil }
