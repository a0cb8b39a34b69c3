//go:build !linux

package wire

// path knows nothing here, so no path ever seems slow.
func (s *socket) path() pathInfo { return pathInfo{} }

// reserveWindow leaves the receive window to the system.
func (s *socket) reserveWindow(int) {}
