package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/ops/deploy"
)

// target is whom a fault strikes.
type target string

const (
	aLedger   target = "ledger" // each leads in its turn, every few blocks
	theLeader target = "leader"
	aFollower target = "follower"
	aVerifier target = "verifier"
	aGateway  target = "gateway"
)

func (t target) role() deploy.Role {
	if t == theLeader || t == aFollower {
		return deploy.Sequencer
	}
	return deploy.Role(t)
}

// fault is one entry of the catalogue.
type fault struct {
	name   string
	target target // empty if the fault chooses its own nodes
	halts  bool   // the cluster need not serve while it lasts
	heavy  bool   // it takes most of a machine, or root, so it is never drawn, only named
	strike func(*strike) error
}

func catalogue() []fault {
	all := []fault{
		{name: "kill-all", halts: true, strike: (*strike).killAll},
		{name: "kill-sequencers", halts: true, strike: (*strike).killSequencers},
		{name: "no-quorum", halts: true, strike: (*strike).noQuorum},
		{name: "split-ledger", halts: true, strike: (*strike).splitLedger},
		{name: "forgetful-quorum", halts: true, strike: needsThisRelease((*strike).forgetfulQuorum)},
		{name: "restart-beside-dead", halts: true, strike: needsThisRelease((*strike).restartBesideTheDead)},
		{name: "shifting-cut", halts: true, strike: (*strike).shiftingCut},
		{name: "leader-without-ledger", strike: (*strike).leaderWithoutLedger},
		{name: "vanish-all", strike: needsThisRelease((*strike).vanish)},
		{name: "withheld-chunks", strike: (*strike).withheldChunks},
		{name: "rival-chunks", strike: (*strike).rivalChunks},
		{name: "lost-copies", strike: (*strike).lostCopies},
		{name: "kill-in-duel", strike: (*strike).killInDuel},
		{name: overloadFault, strike: (*strike).overload},
		{name: stormFault, heavy: true, halts: true, strike: (*strike).storm},
		{name: floodFault, heavy: true, strike: (*strike).floodEveryPort},
	}
	for _, kind := range []fault{
		{name: "kill", strike: (*strike).kill},
		{name: "crash-loop", strike: (*strike).crashLoop},
		{name: "pause", strike: (*strike).pause},
		{name: "stutter", strike: (*strike).stutter},
		{name: "cut", strike: onLinks(harm{cut: true}, true, true)},
		{name: "deaf", strike: onLinks(harm{cut: true}, true, false)},
		{name: "mute", strike: onLinks(harm{cut: true}, false, true)},
		{name: "undialled", strike: needsThisRelease(onLinks(harm{cut: true, byDialler: true}, true, false))},
		{name: "no-dialling", strike: needsThisRelease(onLinks(harm{cut: true, byDialler: true}, false, true))},
		{name: "vanish", strike: needsThisRelease((*strike).vanish)},
		{name: "slow", strike: onLinks(harm{delay: slowLink}, true, true)},
		{name: "lossy", strike: onLinks(harm{lossy: true}, true, true)},
		{name: "full-disk", strike: (*strike).fullDisk},
		{name: "empty-disk", strike: (*strike).emptyDisk},
		{name: "old-disk", strike: (*strike).oldDisk},
		{name: "damage", strike: (*strike).damage},
		{name: "blocked-log", strike: needsThisRelease((*strike).blockedLog)},
		{name: "no-files", strike: needsThisRelease((*strike).noFiles)},
		{name: "frozen-disk", heavy: true, strike: needsThisRelease((*strike).frozenDisk)},
	} {
		for _, t := range []target{aLedger, theLeader, aFollower, aVerifier} {
			all = append(all, fault{name: kind.name + ":" + string(t), target: t, heavy: kind.heavy, strike: kind.strike})
		}
	}
	for _, t := range []target{aLedger, theLeader, aFollower} {
		all = append(all, fault{name: besideDeadFault + ":" + string(t), target: t, heavy: true, strike: needsThisRelease((*strike).frozenBesideTheDead)})
	}
	return all
}

// gatewayFaults are for a cluster that has gateways. They have no disks to strike.
func gatewayFaults() []fault {
	all := []fault{{name: "kill-gateways", strike: (*strike).killGateways}}
	for _, f := range catalogue() {
		kind, _, _ := strings.Cut(f.name, ":")
		if f.target == aFollower && !strings.HasSuffix(kind, "-disk") && kind != "damage" && kind != besideDeadFault {
			all = append(all, fault{name: kind + ":" + string(aGateway), target: aGateway, strike: f.strike})
		}
	}
	return all
}

// Faults lists the name of every fault.
func Faults() (names []string) {
	for _, f := range slices.Concat(catalogue(), dishonestFaults(), gatewayFaults()) {
		names = append(names, f.name)
	}
	return names
}

// round is faults that strike at the same time.
type round []fault

// named returns the rounds that names describe. Faults joined by "+" share one.
func named(names []string, extra ...fault) (rounds []round, err error) {
	all := slices.Concat(catalogue(), dishonestFaults(), extra)
	for _, joined := range names {
		var r round
		for name := range strings.SplitSeq(joined, "+") {
			at := slices.IndexFunc(all, func(f fault) bool { return f.name == name })
			if at < 0 && slices.Contains(Faults(), name) {
				return nil, fmt.Errorf("%s needs a cluster with gateways: add --gateways 2", name)
			} else if at < 0 {
				return nil, fmt.Errorf("no fault is called %q; choose from %s", name, strings.Join(Faults(), ", "))
			}
			r = append(r, all[at])
		}
		rounds = append(rounds, r)
	}
	return rounds, nil
}

// draw returns count rounds. A quarter strike the whole cluster. The rest strike
// up to one node of each role, which is the most that every role is built to bear.
func draw(random *rand.Rand, count int, extra ...fault) (rounds []round) {
	var whole, single []fault
	for _, f := range slices.DeleteFunc(append(catalogue(), extra...), func(f fault) bool { return f.heavy }) {
		if f.target == "" {
			whole = append(whole, f)
		} else {
			single = append(single, f)
		}
	}
	for range count {
		if len(whole) > 0 && random.IntN(4) == 0 {
			at := random.IntN(len(whole))
			rounds, whole = append(rounds, round{whole[at]}), slices.Delete(whole, at, at+1)
			continue
		}
		var r round
		for range 3 {
			f := single[random.IntN(len(single))]
			if !slices.ContainsFunc(r, func(other fault) bool { return other.target.role() == f.target.role() }) {
				r = append(r, f)
			}
		}
		rounds = append(rounds, r)
	}
	return rounds
}
