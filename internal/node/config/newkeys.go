package config

// NewKey returns a key that b12e7723 would refuse, if the plan gives a cluster its first such one.
// Only a cluster at version.V2 may have those. A new cluster begins there.
func (p *Plan) NewKey() string {
	if p.isFirst() || p.old.newKey() != "" {
		return ""
	}
	return p.Cluster.newKey()
}

func (c *Cluster) newKey() string {
	if c.Backup != "" {
		return "backup"
	}
	if c.ArchiveKey != "" {
		return "archive_key"
	}
	if c.hasStandbys() {
		return "standbys"
	}
	if c.hasHistory() {
		return "history"
	}
	for _, t := range c.NamedTokens {
		switch {
		case t.Tenant != "":
			return "tenant"
		case len(t.Accounts) > 0:
			return "accounts"
		case !t.Expires.IsZero():
			return "expires"
		case t.Rate != 0:
			return "rate"
		}
	}
	return ""
}
