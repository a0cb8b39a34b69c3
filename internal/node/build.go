package node

import (
	"cmp"
	"runtime"
	"runtime/debug"
)

// release is set for a release, with
//
//	-ldflags "-X github.com/ferrowise/cellgate/internal/node.release=v1.2.3"
var release string

// BuildInfo describes the running program.
type BuildInfo struct {
	Version string `json:"version"`
	// Commit is empty if the program was built outside a checkout.
	Commit   string `json:"commit"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

// Build describes the running program.
func Build() BuildInfo {
	b := BuildInfo{Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		b.Version = info.Main.Version
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				b.Commit = setting.Value
			}
		}
	}
	b.Version = cmp.Or(release, b.Version, "(devel)")
	return b
}
