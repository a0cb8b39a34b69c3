package main

// Rule is a rule that -x removes. README.md says what each one is.
type Rule uint8

const (
	bootHome Rule = iota
	bootStandby
	bootVerified
	bootPlan
	durableRecord
	fence
	homeSync
	followerSync
	standbyAck
	applyCommitted
	readLease
	leaseWait
	bothReport
	greaterLast
	epochFirst
	marker
	homeMarker
	standbyMarker
	pairAtPromoted
	commitAtPromoted
	applyFirst
	completeHome
	servingComplete
	divergence
	freshReports
	bootSource
	markerFirst
	tailFromBase
	keepCopies
	reach
	snapshotKeeps
	applyMatched
	unknownOnSeal
	bumpKeepsWrites
	sealOnSkip
	promiseSurvives
	leaseEndsAtSeal
	reachMarker
	ackTerm
	disputeTerm
	disputeUncommitted
	relay
	reachFloor
	laterCopy
	ownEnd
	judgeAgain
	jointHome
	jointStandby
	jointNext
	jointVerified
	jointForgets
	jointRead
	jointServed
	standbyFirst
	spareLast
	heldDropped
	heldPromoted
	planTerm
	holdersKeep
	chain
	chainCovers
	chainLease
	holderSettles
	holderCovered
	bridge
	leapWaits
	leapHalts
	leapHaltsOld
	haltLasts
	leapBoot
	blankIsMissing
	damagedIsBlank
	restartedIsMissing
	promotionOnBoth
	forceLease
	forceFence
	forceUnverifies
	cutBacked
	cutPassed

	// These are for two standbys,
	eachAck
	eachLease
	eachMarker
	eachComplete
	eachReport
	openOnTwo
	widenAgain
	settingByMove
	eachHolder
	eachUnverified
	jointEach
	// and these for widening.
	incomingAck
	incomingLease
	incomingBoot
	incomingKeeps
	incomingAckAfresh
	incomingLeaseAfresh
	incomingNoSource
	widenedHome
	widenedLevel
	widenedComplete
	widenedFresh
	switchSet
	switchUnpromoted
	switchWaits
	switchRead
	switchServes
	restartWaits
	outsiderWaits
	widenedEach
	widenedWaits
	widenedHalts
	widenedHaltsOld
	switchWhole
	switchTerm
	switchRemembered

	// wipeBoth is not a rule: it makes the bad disk both of the pair, empty at once.
	wipeBoth
	// Nor is oldBoth, which makes it both of the pair on old disks.
	oldBoth

	ruleCount
)

// ruleNames is in the order of the constants.
var ruleNames = []string{
	"boot-home", "boot-standby", "boot-verified", "boot-plan", "durable-record", "fence", "home-sync",
	"follower-sync", "standby-ack", "apply-committed", "read-lease", "lease-wait",
	"both-report", "greater-last", "epoch-first", "marker", "home-marker", "standby-marker", "pair-at-promoted",
	"commit-at-promoted", "apply-first", "complete-home", "serving-complete", "divergence", "fresh-reports",

	"boot-source", "marker-first", "tail-from-base", "keep-copies", "reach", "snapshot-keeps", "apply-matched",
	"unknown-on-seal", "bump-keeps-writes", "seal-on-skip", "promise-survives", "lease-ends-at-seal", "reach-marker",
	"ack-term", "dispute-term", "dispute-uncommitted", "relay", "reach-floor", "later-copy", "own-end", "judge-again",
	"joint-home", "joint-standby", "joint-next", "joint-verified", "joint-forgets", "joint-read", "joint-served",
	"standby-first", "spare-last", "held-dropped", "held-promoted",
	"plan-term", "holders-keep", "chain", "chain-covers", "chain-lease", "holder-settles", "holder-covered", "bridge",
	"leap-waits", "leap-halts", "leap-halts-old", "halt-lasts", "leap-boot", "blank-is-missing", "damaged-is-blank", "restarted-is-missing", "promotion-on-both",
	"force-lease", "force-fence", "force-unverifies", "cut-backed", "cut-passed",

	"each-ack", "each-lease", "each-marker", "each-complete", "each-report", "open-on-two", "widen-again", "setting-by-move",
	"each-holder", "each-unverified", "joint-each",
	"incoming-ack", "incoming-lease", "incoming-boot", "incoming-keeps",
	"incoming-ack-afresh", "incoming-lease-afresh", "incoming-no-source",
	"widened-home", "widened-level", "widened-complete", "widened-fresh",
	"switch-set", "switch-unpromoted", "switch-waits", "switch-read", "switch-serves", "restart-waits", "outsider-waits",
	"widened-each", "widened-waits", "widened-halts", "widened-halts-old", "switch-whole", "switch-term", "switch-remembered",

	"wipe-both", "old-both",
}
