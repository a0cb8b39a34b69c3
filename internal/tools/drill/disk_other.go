//go:build !linux

package drill

import "errors"

func limitFiles(int, uint64) error { return errors.ErrUnsupported }
func mountSmall(string, int) error { return errors.ErrUnsupported }
func unmount(string) error         { return errors.ErrUnsupported }
