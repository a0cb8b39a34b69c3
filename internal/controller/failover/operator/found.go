package operator

// found checks an operator's word that the cluster is new, as far as the nodes in reach can contradict it.
func (d *draft) found() error {
	switch {
	case d.State.Started():
		return refuse(CodeUnsafe, "the cluster has been founded already")
	case d.CellsBehind() > 0:
		return refuse(CodeUnsafe, "the cluster has been founded already, and its stores have records that the members lack: see `cellgate status`")
	}
	if absent := d.AbsentStores(); absent != nil {
		d.warn("any data on these stores, which are not up, will be shut out: %s", d.Names(absent...))
	}
	d.say("found a new, empty cluster")
	return nil
}
