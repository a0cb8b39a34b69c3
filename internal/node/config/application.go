package config

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strings"
)

// A cluster's id begins with the name of its application and a dot. The id is in every
// certificate, data folder and handshake, so each of them is tied to the application too.

// defaultApplication is that of an id with no dot, and of an empty name.
const defaultApplication = "wallet"

func newClusterID(application string) string {
	id := strings.ToLower(rand.Text()[:16])
	if application == "" || application == defaultApplication {
		return id
	}
	return application + "." + id
}

// ApplicationOf names the application of the cluster with this id.
func ApplicationOf(clusterID string) string {
	if name, _, found := strings.Cut(clusterID, "."); found {
		return name
	}
	return defaultApplication
}

// Application names the application that the cluster runs.
func (c *Cluster) Application() string { return ApplicationOf(c.ID) }

// CheckApplication returns an error unless the cluster runs the named application.
func (c *Cluster) CheckApplication(name string) error {
	name = cmp.Or(name, defaultApplication)
	if name != c.Application() {
		return fmt.Errorf("the cluster runs the application %q, and this program is built for %q", c.Application(), name)
	}
	return nil
}
