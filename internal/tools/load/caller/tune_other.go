//go:build !linux

package caller

import "syscall"

func tune(string, string, syscall.RawConn) error { return nil }

func dropUndelivered(int) {}
