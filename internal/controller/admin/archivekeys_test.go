package admin

import (
	"strings"
	"testing"
)

func TestAMachineThatLacksTheNewArchiveKeyIsNamed(t *testing.T) {
	s := &Status{Nodes: []Node{{Name: "one", ArchiveKey: "new"}, {Name: "gateways"}, {Name: "two", ArchiveKey: "new"}}}
	if found := archiveKeysDiffer(s); found != "" {
		t.Errorf("with one key it finds %q", found)
	}
	s.Nodes[2].ArchiveKey = "old"
	if found := archiveKeysDiffer(s); !strings.Contains(found, "old on two") {
		t.Errorf("it finds %q", found)
	}
}
