//go:build !linux

package wire

// path knows nothing here, so no path ever seems slow.
func (s *socket) path() pathInfo { return pathInfo{} }
