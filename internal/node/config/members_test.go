package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// sitesWith writes a file of sites from each one's members.
func sitesWith(members ...string) string {
	text := "sites:\n"
	for i, m := range members {
		text += fmt.Sprintf("  - name: %c\n    stores: [store.%[1]c]\n    %s\n", 'a'+i, m)
	}
	return text
}

func initSites(dir string, members ...string) (*Cluster, error) {
	spec, err := specOf(sitesWith(members...))
	if err != nil {
		return nil, err
	}
	return Init(spec, dir, Changes{})
}

func describeMembers(c *Cluster) (text string) {
	for _, m := range c.Members() {
		text += fmt.Sprintf("%d:%s@%s ", m.ID, m.Name, m.SiteName)
	}
	return strings.TrimSpace(text)
}

const twoAtA, twoAtB, oneAtC = "controllers: [a1, a2]", "controllers: [b1, b2]", "controller: c1"

func TestFiveMembersFitThreeToNineSites(t *testing.T) {
	for want, members := range map[string][]string{
		"1:a-controller@a 2:a-controller-2@a 3:b-controller@b 4:b-controller-2@b 5:c-controller@c": {twoAtA, twoAtB, oneAtC},
		"1:a-controller@a 2:b-controller@b 3:c-controller@c 4:d-controller@d 5:d-controller-2@d":   {"controller: a1", "controllers: [b1]", oneAtC, "controllers: [d1, d1]"},
		"1:b-controller@b 2:b-controller-2@b 3:c-controller@c 4:g-controller@g 5:i-controller@i":   {"", twoAtB, oneAtC, "", "", "controllers: []", "controller: g1", "", "controller: i1"},
	} {
		dir := t.TempDir()
		for range 2 {
			if c := must(initSites(dir, members...)); describeMembers(c) != want || c.Revision != 1 || c.Topology().Sites().Count() != len(members) {
				t.Errorf("%q gives revision %d, with %s", members, c.Revision, describeMembers(c))
			}
		}
	}
}

func TestSitesThatWouldNotSurviveALossAreRefused(t *testing.T) {
	for refusal, members := range map[string][]string{
		"3 to 9 sites, not 2":                     {twoAtA, twoAtB},
		"3 to 9 sites, not 10":                    {twoAtA, twoAtB, oneAtC, "", "", "", "", "", "", ""},
		"not 3: give 2 of the sites `controllers": {"controller: a1", "controller: b1", oneAtC},
		"5 controllers in all, not 6":             {twoAtA, twoAtB, oneAtC, "", "", "controller: f1"},
		`site "a" has 3 controllers`:              {"controllers: [a1, a2, a3]", "controller: b1", oneAtC},
		"both controller and controllers":         {"controller: a1\n    controllers: [a2]", twoAtB, oneAtC},
		"one host; list two under controllers":    {"controller: [a1, a2]", twoAtB, oneAtC},
		"a controller has no count":               {"controller: {host: a1, count: 2}", twoAtB, oneAtC},
	} {
		_, err := initSites(t.TempDir(), members...)
		expectError(t, err, refusal)
	}
}

func TestOneMemberAtATimeMovesToAnotherSite(t *testing.T) {
	dir := t.TempDir()
	before := must(initSites(dir, twoAtA, twoAtB, oneAtC, ""))
	for refusal, members := range map[string][]string{
		"members a-controller and a-controller-2 at once": {"controllers: [a3, a4]", twoAtB, oneAtC, ""},
		"a-controller and a-controller-2 at once, and":    {"", twoAtB, oneAtC, "controllers: [d1, d2]"},
		"cannot be renamed":                               {"controller: a2", twoAtB, "controllers: [c1, {host: c2, name: other}]", ""},
	} {
		_, err := initSites(dir, members...)
		expectError(t, err, refusal)
	}
	after := must(initSites(dir, "controller: a2", twoAtB, "controllers: [c2, c1]", ""))
	if got := describeMembers(after); got != strings.Replace(describeMembers(before), "1:a-controller@a", "1:a-controller@c", 1) {
		t.Errorf("the members are %s", got)
	}
	if want := []Revoked{{Role: cell.RoleController, Name: "a-controller", Before: 1}}; !slices.Equal(after.Revoked, want) {
		t.Errorf("revoked: %+v", after.Revoked)
	}
	if err := before.CheckSuccessor(after); err != nil {
		t.Errorf("a running node refuses the move: %v", err)
	}
}

// A new machine behind an unchanged host is told from the old one only by its certificate.
func TestARevokedMemberCountsAsMoved(t *testing.T) {
	dir := t.TempDir()
	must(initSites(dir, twoAtA, twoAtB, oneAtC))
	same, moved := must(specOf(sitesWith(twoAtA, twoAtB, oneAtC))), must(specOf(sitesWith(twoAtA, twoAtB, "controller: c2")))
	both := []string{"a-controller", "a-controller-2"}
	for spec, revoked := range map[*Spec][]string{same: both, moved: both[:1]} {
		_, err := NewPlan(spec, dir, Changes{Revoke: revoked})
		expectError(t, err, "could then form a second controller")
		if _, err := NewPlan(spec, dir, Changes{Revoke: revoked, Unchecked: true}); err != nil {
			t.Errorf("stolen keys cannot be withdrawn at once: %v", err)
		}
	}
	if c := must(Init(same, dir, Changes{Revoke: both[:1]})); c.LastMoved != both[0] || c.LastMovedIn != c.Revision {
		t.Errorf("the last to move is %q, in revision %d", c.LastMoved, c.LastMovedIn)
	}
	if !must(NewPlan(same, dir, Changes{Revoke: both[1:]})).MovesMember() {
		t.Error("the second would not wait until the first has reached the members")
	}
}
