package node

import "github.com/KimMachineGun/automemlimit/memlimit"

// designBytes is the memory of the machine that a node is designed for.
const designBytes = 4 << 30

// MemoryBytes is the memory that a node may count on: 4 GiB, or the limit of its
// cgroup or its machine if that is less.
func MemoryBytes() int64 {
	bytes := uint64(designBytes)
	for _, source := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		// An error means that there is no such limit.
		if limit, err := source(); err == nil {
			bytes = min(bytes, limit)
		}
	}
	return int64(bytes)
}
