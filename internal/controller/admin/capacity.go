package admin

// Loss foretells what would be left if a site were lost now, under the present load.
type Loss struct {
	// Fits says that no store would be overloaded, and that every lost copy would find room.
	Fits bool `json:"fits"`
	// Busiest is the store that would have least time to spare. It would use CPU cores, and
	// its machine be so Busy, as a share.
	Busiest string  `json:"busiest_store"`
	CPU     float64 `json:"cpu"`
	Busy    float64 `json:"busy"`
	// Overloaded names the stores that would not keep up.
	Overloaded []string `json:"overloaded_stores"`
	// Fullest is the store that would have least FreeBytes, once the lost copies were made again.
	Fullest   string `json:"fullest_store"`
	FreeBytes uint64 `json:"free_bytes"`
}
