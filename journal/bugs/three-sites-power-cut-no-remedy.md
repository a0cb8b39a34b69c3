# On three sites, a power cut that leaves a site down gets no remedy

**Found by** an independent tester, a model.

**How it showed.** Every node was killed, and a site with two members stayed down. All cells were closed, `recover` found no leader, and `status` named no remedy. What worked was to move a member with `apply --unchecked`, start it, run `recover`, and force 171 cells. No write was lost.

**Cause.** It takes four restarted members to found the controller. The finding `no_leader` has no remedy for that, and `status` takes records that are not yet adopted for none.

## Still open

The finding and the refusal should name the member's move, and the runbook should give all the steps.

`TestStatusNamesTheRemedyWhereOnlyThreeMembersHaveRestarted` is expected to fail.
