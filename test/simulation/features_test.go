package simulation

import (
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

// feature is what one file adds to the simulation, by calling registerFeature from init. Only name is required.
// A process runs one schedule on one thread, so a feature may keep its state in package variables, without a lock.
type feature struct {
	name string
	// share of the schedules without a profile enable it. Each of its profiles enables it too.
	share    float64
	profiles map[string]func(*settings)

	// A schedule that enables it draws from these as from the basic ones.
	activities []weightedActivity
	generators map[string]commandGenerator
	faults     []fault

	// A schedule that enables it calls these in this order.
	// configure runs before the profile, and may change shardCount or spareCount.
	configure func(*settings)
	// addProcesses calls cluster.addProcess.
	addProcesses func(*cluster)
	// start runs once the initial data is loaded, before the first client and fault.
	start func(*schedule)
	// stop runs once the faults have healed and the clients have ended, before the histories are checked.
	stop func(*schedule)
	// checkFinalState runs after the basic checks, on a healthy cluster.
	checkFinalState func(*schedule)
	// replaceData runs last, and is the only hook that may change the groups' keys outside their histories.
	replaceData func(*schedule)
	// ownsKey excludes keys outside the groups from the comparison of each shard's keys.
	ownsKey func(storedKey string) bool

	// These apply to all schedules. modelCommands extends groupState.applyCommand, by command name.
	modelCommands  map[string]modelCommand
	thresholds     map[string]map[string]string
	pausedPackages []string
	requiredEvents []string
	mutants        []mutant
}

// modelCommand is the reference implementation of a command whose first argument is one of groupKeys.
type modelCommand struct {
	isRead bool
	// sent, if set, replaces the command in a request, and format replaces formatReply unless the reply is null or an error.
	sent   []string
	format func(reply resp.Value) string
	apply  func(state *groupState, command []string) (reply string)
}

var (
	features      []feature
	modelCommands = map[string]modelCommand{}
)

func registerFeature(f feature) {
	features = append(features, f)
	insertUnique(profiles, f.profiles)
	insertUnique(commandGenerators, f.generators)
	insertUnique(modelCommands, f.modelCommands)
	for directory, constants := range f.thresholds {
		if thresholds[directory] == nil {
			thresholds[directory] = map[string]string{}
		}
		insertUnique(thresholds[directory], constants)
	}
	pausedPackages = append(pausedPackages, f.pausedPackages...)
	requiredEvents = append(requiredEvents, f.requiredEvents...)
	mutants = append(mutants, f.mutants...)
}

func insertUnique[V any](destination, source map[string]V) {
	for name, value := range source {
		if _, exists := destination[name]; exists {
			panic(name + " is registered twice")
		}
		destination[name] = value
	}
}

// enableFeature adds a feature to the schedule. A profile calls it to combine its feature with another.
func (s *settings) enableFeature(name string) {
	if s.hasFeature(name) {
		return
	}
	f := features[slices.IndexFunc(features, func(f feature) bool { return f.name == name })]
	s.features = append(s.features, f)
	s.addActivities(f.activities, 1, 1, 4)
	s.generators = append(s.generators, selectGenerators(slices.Sorted(maps.Keys(f.generators))...)...)
	s.faults = append(s.faults, chooseSubset(f.faults, 0.7)...)
	if f.configure != nil {
		f.configure(s)
	}
}

func (s *settings) hasFeature(name string) bool {
	return slices.ContainsFunc(s.features, func(f feature) bool { return f.name == name })
}

// chooseFeatures enables the feature that has the profile called profileName, or random ones if that is empty.
func (s *settings) chooseFeatures(profileName string) {
	for _, f := range features {
		if f.profiles[profileName] != nil || profileName == "" && simulator.WithProbability(f.share) {
			s.enableFeature(f.name)
		}
	}
}

func (s *settings) isFeatureKey(storedKey string) bool {
	return slices.ContainsFunc(s.features, func(f feature) bool { return f.ownsKey != nil && f.ownsKey(storedKey) })
}

// runHooks calls the hook that selectHook returns for each of enabled, unless it is nil.
func runHooks[T any](enabled []feature, argument T, selectHook func(feature) func(T)) {
	for _, f := range enabled {
		if hook := selectHook(f); hook != nil {
			hook(argument)
		}
	}
}
