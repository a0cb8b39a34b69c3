//go:build !linux

package backup

import "os"

func birthOf(*os.File) int64 { return 0 }
