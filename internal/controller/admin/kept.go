package admin

import (
	"fmt"
	"time"
)

// KeptCuts is what the keeper found when it last read the backup's cuts within the retention.
type KeptCuts struct {
	// CheckedAt is when it ended, or zero until then. It read so many Cuts, the oldest of From and the newest of To.
	CheckedAt time.Time `json:"checked_at,omitzero"`
	Cuts      int       `json:"cuts"`
	From      time.Time `json:"from,omitzero"`
	To        time.Time `json:"to,omitzero"`
	// Lost counts those that cannot be restored, and a run of missing manifests as one. They lie from LostFrom to LostTo, and Why is the first one's reason.
	Lost     int       `json:"lost"`
	LostFrom time.Time `json:"lost_from,omitzero"`
	LostTo   time.Time `json:"lost_to,omitzero"`
	Why      string    `json:"why,omitempty"`
	// Shrunk is a folder of the archive that has since listed fewer objects, while the keeper finds out what that means.
	Shrunk string `json:"shrunk,omitempty"`
	// Unreadable is the error of an object or a folder that the storage has refused for some time, and still does.
	Unreadable string `json:"unreadable,omitempty"`
	// Failure is the error that keeps it from listing or reading them again.
	Failure string `json:"failure,omitempty"`
}

// Add counts the next cut, which has a fault unless it can be restored. The loss may reach back to since.
func (k *KeptCuts) Add(since, at time.Time, fault error) {
	if k.Cuts == 0 {
		k.From = at
	}
	k.Cuts, k.To = k.Cuts+1, at
	if fault == nil {
		return
	}
	if k.Lost == 0 {
		k.LostFrom, k.Why = since, fault.Error()
	}
	k.Lost, k.LostTo = k.Lost+1, at
}

// Loss says which cuts cannot be restored, or may not. It is empty if there is no sign of any.
func (k *KeptCuts) Loss() string {
	switch {
	case k.Lost > 0:
		return fmt.Sprintf("%d cuts from %s to %s cannot be restored: %s", k.Lost, k.LostFrom.Format(time.RFC3339Nano), k.LostTo.Format(time.RFC3339Nano), k.Why)
	case k.Unreadable != "":
		return "no cut that needs this can be restored while it cannot be read: " + k.Unreadable
	case k.Shrunk != "":
		return fmt.Sprintf("objects have gone from the archive's folder %s, and the keeper is finding out which cuts need them", k.Shrunk)
	}
	return ""
}
