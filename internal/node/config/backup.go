package config

// NoBackup is the only value of the key `backup`. It says that the cluster is meant to have none, so that this is no finding.
const NoBackup = "none"

func (v *checker) backup(value string) {
	v.require(value == "" || value == NoBackup, at("backup"), "backup can only be %q, and not %q; `cellgate backup start` names the place of one", NoBackup, value)
}
