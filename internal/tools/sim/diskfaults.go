package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// exposure is a cell's last bad disk: a store whose lives up to boot may have
// lost what they acknowledged. The design survives no second one until the cell
// serves again without those lives.
type exposure struct {
	store *storeHost
	boot  cell.BootID
	// stoodDown is set if the copy knows of its fault. It may then keep its boot id, and a later pair is without the loss.
	stoodDown cell.Epoch
}

func (w *world) expose(s *storeHost, histories ...*history) {
	for _, h := range histories {
		h.exposure = exposure{store: s, boot: w.lastBoot}
	}
}

// mayLose reports whether cells are bound to survive the loss of a store's data.
func (w *world) mayLose(s *storeHost, histories ...*history) bool {
	return (w.mode == modeSafe || w.emptiesStores) && (w.rotten == nil || w.rotten == s) && !slices.ContainsFunc(histories, func(h *history) bool {
		return h.exposure.store != s && !w.exposureOver(h)
	})
}

// exposureOver reports whether a cell has got over its last bad disk.
func (w *world) exposureOver(h *history) bool {
	x, r := h.exposure, h.latest
	lost := func(p cell.Proc) bool {
		return p.Store == x.store.ID && p.Boot <= x.boot && (x.stoodDown == 0 || r.Marker.Epoch <= x.stoodDown)
	}
	return x.store == nil || r.State == cell.Serving && !slices.ContainsFunc(r.Members(), lost) && !x.store.isBad(x.store.disk.Copy(h.id))
}

func (s *storeHost) isBad(c *memdisk.Copy) bool { return c.Damaged || s.falsified && c.Spoilt() }

// storeNear returns the node as a store, or else a store at its site.
func (w *world) storeNear(n *node) *storeHost {
	if n.ID.Role() == cell.RoleStore {
		return w.store(n.ID)
	}
	return w.stores[n.Site]
}

func (w *world) takeBackups() {
	w.repeat(time.Second, func() bool {
		s, m := w.storeNear(w.anyVictim()), pick(w, w.members...)
		image := s.disk.Image()
		if !w.emptiesStores && !slices.ContainsFunc(w.histories, func(h *history) bool { return s.isBad(image.Copy(h.id)) }) {
			s.backups = append(s.backups, image)
		}
		m.backups = append(m.backups, slices.Clone(m.disk))
		return w.faults.on
	})
}

// swapDisk restarts a store or a member on an empty disk, or on one of its backups.
func swapDisk(w *world, n *node) (string, func()) {
	if n.ID.Role() == cell.RoleController {
		return w.members[n.ID-1].swapDisk()
	}
	s := w.storeNear(n)
	if !w.mayLose(s, w.histories...) {
		return "", nil
	}
	s.stop()
	w.expose(s, w.histories...)
	s.swapped, s.disk = true, pick(w, append(s.backups, &memdisk.Disk{})...).Image()
	return s.Name, s.start
}

func (m *memberHost) swapDisk() (string, func()) {
	if m.w.mode == modeRecover || m.w.mode == modeRestore || slices.ContainsFunc(m.w.members, func(o *memberHost) bool { return o != m && o.badDisk }) {
		return "", nil
	}
	m.stop()
	m.badDisk, m.disk = true, slices.Clone(pick(m.w, append(m.backups, nil)...))
	return m.Name, m.start
}

func damageCopy(w *world, n *node) (string, func()) {
	return w.damage(w.storeNear(n), pick(w, w.histories...)), nil
}

func (w *world) damage(s *storeHost, h *history) string {
	if s.copies == nil || !w.mayLose(s, h) {
		return ""
	}
	w.expose(s, h)
	s.copies[h.id].Damaged = true
	s.copies[h.id].scrub()
	return fmt.Sprintf("cell %d on %s", h.id, s.Name)
}

func stallDisk(w *world, n *node) (string, func()) {
	s := w.storeNear(n)
	s.stalls++
	return s.Name, func() { s.stalls-- }
}

// fillDisk has a store say that it has no room for more copies.
func fillDisk(w *world, n *node) (string, func()) {
	s := w.storeNear(n)
	s.full = true
	return s.Name, func() { s.full = false }
}
