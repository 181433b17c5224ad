package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/controller/clusterstate"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxNamedProcessCount bounds the addresses in a warning that many processes share.
const maxNamedProcessCount = 3

// warning is one sentence about a condition. key identifies the condition while the figures in text change.
type warning struct{ key, text string }

type warningList []warning

func (w *warningList) add(format string, arguments ...any) {
	w.addVarying(fmt.Sprintf(format, arguments...), format, arguments...)
}

func (w *warningList) addVarying(key, format string, arguments ...any) {
	*w = append(*w, warning{key, fmt.Sprintf(format, arguments...)})
}

func (w *warningList) listTexts() []string {
	texts := []string{}
	for _, warning := range *w {
		texts = append(texts, warning.text)
	}
	return texts
}

// listWarnings returns the most severe warnings first.
func (l *leader) listWarnings(state *clusterstate.State, status *api.ClusterStatus, now time.Time) warningList {
	warnings := warningList{}
	warnings.addUnformedShards(state)
	warnings.addUnavailableSlots(status.Shards)
	isExplained := l.failures.addOutageWarnings(&warnings, now)
	for _, shard := range status.Shards {
		for _, node := range shard.Replicas {
			if !isExplained(node) {
				l.nodes.addReplicaWarning(&warnings, &shard, node)
			}
		}
	}
	l.addDegradedMachines(&warnings, state)
	l.addControllerWarnings(&warnings, status.Controllers)
	l.catalog.addCatalogWarning(&warnings, state)
	l.migrations.addStuckMigrations(&warnings, state, now)
	warnings.addSpares(status, l.heartbeats, isExplained)
	l.addProcessWarnings(&warnings, state)
	l.routers.addRouterWarning(&warnings, now)
	l.placer.addPlacementWarnings(&warnings, state, status.Controllers, now)
	if explanation := l.plans.imbalanceExplanation.Load(); explanation != nil && *explanation != "" {
		warnings.addVarying("imbalance", "%s", *explanation)
	}
	return warnings
}

func (w *warningList) addUnformedShards(state *clusterstate.State) {
	waitingNodes := state.GroupWaitingNodes()
	for index := range state.InitialShardCount {
		if id := api.ShardID(index); !state.IsFormed() && waitingNodes[id] == nil {
			waitingNodes[id] = []string{}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(waitingNodes)) {
		if count := len(waitingNodes[id]); count < api.ReplicaCount {
			w.add("shard %d has %d of %d nodes registered", id, count, api.ReplicaCount)
		}
	}
}

func (w *warningList) addUnavailableSlots(shards []api.ShardStatus) {
	fencedCount, unprovenCount := 0, 0
	for _, shard := range shards {
		for _, node := range shard.Replicas {
			if node.LacksProof && !node.IsDown {
				unprovenCount++
			}
		}
	}
	for _, text := range api.ListMissingProofWarnings(unprovenCount) {
		w.addVarying("missing proof", "%s", text)
	}
	for _, shard := range shards {
		if fencedCount += shard.FencedSlots.Len(); !shard.IsServing {
			w.add("%s", api.FormatNoLeaderWarning(shard.ID))
		}
	}
	if fencedCount > 0 {
		w.addVarying("fenced slots", "a live import or a restore has fenced %d slots, which refuse commands; unless it is still running, finish or abandon the import, or repeat 'slotkv restore'", fencedCount)
	}
}

func (w *warningList) addReplica(shard *api.ShardStatus, node api.NodeStatus, heartbeat api.Heartbeat) {
	subject := fmt.Sprintf("replica %s of shard %d", node.ClientAddress, shard.ID)
	switch {
	case node.IsDown && heartbeat.IsFinal:
		w.add("%s is down after a planned stop", subject)
	case node.IsDown:
		w.add("%s is down", subject)
	case node.IsUnresponsive && !shard.IsServing:
		w.add("%s has missed its heartbeat", subject)
	case node.IsDiskFull:
		w.add("the disk of %s is full", subject)
	case node.IsDeferred:
		w.add("%s", shard.Deferral)
	case node.DataFault != "":
		w.addVarying("data of "+subject, "%s %s", subject, node.DataFault)
	case node.Detail != "":
		w.addVarying(subject+" has no leader", "%s has no leader: %s", subject, node.Detail)
	case node.IsUnresponsive:
		w.add("%s does not answer its leader", subject)
	case heartbeat.Replica != nil && heartbeat.Replica.Leader == "" && heartbeat.Replica.Term >= shard.Term:
		w.add("%s has no leader", subject)
	case node.Role == api.RoleLearner:
		w.add("%s is catching up, and has no vote yet", subject)
	}
}

func (l *leader) addControllerWarnings(w *warningList, controllers []api.ControllerStatus) {
	answers := *l.controllerHealth.Load()
	for _, controller := range controllers {
		switch answer := answers[controller.Address]; {
		case controller.IsDown:
			w.add("controller %s is down", controller.Address)
		case !controller.IsVoter:
			w.add("controller %s is catching up, and has no vote yet", controller.Address)
		case answer != nil && answer.DataFault != "":
			w.add("controller %s %s", controller.Address, answer.DataFault)
		case answer != nil && answer.IsDiskFull:
			w.add("the disk of controller %s is full", controller.Address)
		}
	}
}

func (w *warningList) addSpares(status *api.ClusterStatus, heartbeats *heartbeatTable, isExplained func(api.NodeStatus) bool) {
	var largestBytes int64
	for _, shard := range status.Shards {
		largestBytes = max(largestBytes, shard.Load.StoredBytes)
	}
	for _, spare := range slices.DeleteFunc(slices.Clone(status.Spares), isExplained) {
		if spare.IsDown {
			w.add("spare %s is down; start it, or run 'slotkv replica forget'", spare.ClientAddress)
		} else if heartbeats.get(spare.PeerAddress).DiskFreeBytes != nil && spare.MapVersion > 0 && spare.DiskFreeBytes < largestBytes {
			w.addVarying("disk of "+spare.ClientAddress, "the disk of spare %s has %s free, and the largest shard stores %s",
				spare.ClientAddress, humanize.Bytes(uint64(spare.DiskFreeBytes)), humanize.Bytes(uint64(largestBytes)))
		}
	}
}

// addReleaseWarning covers a process that cannot know of the upgrade, such as a spare or a shard without a new replica.
func addReleaseWarning(report api.ProcessReport) api.ProcessReport {
	if report.IsTooOld() {
		report.Warnings = append(slices.Clone(report.Warnings), "the process "+clusterversion.ErrOldPeer.Error())
	} else if report.SupportedVersion < clusterversion.Latest {
		report.Warnings = append(slices.Clone(report.Warnings), "an earlier release is running, so the upgrade is incomplete")
	}
	return report
}

// addProcessWarnings merges equal warnings, because one bad file can affect every process.
func (l *leader) addProcessWarnings(w *warningList, state *clusterstate.State) {
	reports := map[string]api.ProcessReport{}
	for address, answer := range *l.controllerHealth.Load() {
		reports[address] = addReleaseWarning(answer.Process)
	}
	for _, node := range state.Nodes {
		heartbeat := l.heartbeats.get(node.PeerAddress)
		report := heartbeat.Process
		if node.IsDown {
			report.UsersDigest = "" // It reads the file again at its next start.
		} else if heartbeat.PeerAddress != "" {
			report = addReleaseWarning(report)
		}
		reports[node.ClientAddress] = report
	}
	addressesByWarning, addressesByDigest := map[string][]string{}, map[string][]string{}
	for _, address := range slices.Sorted(maps.Keys(reports)) {
		for _, warning := range reports[address].Warnings {
			addressesByWarning[warning] = append(addressesByWarning[warning], address)
		}
		if digest := reports[address].UsersDigest; digest != "" {
			addressesByDigest[digest] = append(addressesByDigest[digest], address)
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(addressesByWarning)) {
		w.addVarying(warning, "on %s, %s", summarizeAddresses(addressesByWarning[warning]), warning)
	}
	w.addDifferentUsers(addressesByDigest)
}

// addDifferentUsers names the processes outside the largest group with equal users. Either side may be outdated.
func (w *warningList) addDifferentUsers(addressesByDigest map[string][]string) {
	groups := slices.SortedFunc(maps.Values(addressesByDigest), func(first, second []string) int {
		return cmp.Or(len(second)-len(first), cmp.Compare(first[0], second[0]))
	})
	if len(groups) > 1 {
		w.addVarying("different users", "the users on %s differ from those on %s, so a removed user or password may still be valid; copy the users file to every machine and send SIGHUP",
			summarizeAddresses(slices.Concat(groups[1:]...)), summarizeAddresses(groups[0]))
	}
}

func summarizeAddresses(addresses []string) string {
	summary := strings.Join(addresses[:min(len(addresses), maxNamedProcessCount)], ", ")
	if len(addresses) > maxNamedProcessCount {
		summary += fmt.Sprintf(" and %d more", len(addresses)-maxNamedProcessCount)
	}
	return summary
}
