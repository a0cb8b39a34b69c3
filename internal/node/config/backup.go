package config

// NoBackup is the only value of the key `backup`. It says that the cluster is meant to have none. That is then no finding,
// and the cluster reopens by itself after a power cut, though nothing shows that its folders are the latest.
const NoBackup = "none"

func (v *checker) backup(value string) {
	v.require(value == "" || value == NoBackup, at("backup"), "backup can only be %q, and not %q; `cellgate backup start` names the place of one", NoBackup, value)
}
