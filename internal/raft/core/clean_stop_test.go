package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	recordedStopMessage = "recorded a clean stop"
	grantedClaimEvent   = "granted claims"
	// startTimeout covers the probes of a start beside a silent voter.
	startTimeout = 10 * time.Second
)

// stopWithRecord is the counterpart of replica.Replica.RecordCleanStop. The registry does not check why the other voter is absent.
func (v *server) stopWithRecord(witness *server) {
	if s, p := v.simulation, v.process; p != nil && witness.process != nil {
		voters, request := p.node.PlanCleanStop()
		if index := slices.IndexFunc(voters, func(m Member) bool { return m.Address == witness.address }); index >= 0 {
			s.stopTokens[v.address] = new(NewStopToken(s.random.Uint64()))
			record := CleanStop{voters[index], witness.process.node.WitnessStop(request), s.stopTokens[v.address].Value}
			p.queueJob(func() { p.runTransition(p.node.MakeCleanStopTransition(request, record), func() {}) })
			s.runUntil(time.Second, func() bool { return p.node.isClosed })
		}
	}
	v.stopCleanly()
}

func (p *process) claimStopToken() {
	s, value := p.simulation, p.node.GetUnclaimedToken()
	if value == 0 || s.now < s.stopRegistrySilentUntil {
		return
	}
	p.node.SetStopClaim(ClaimRefused)
	if token := s.stopTokens[p.address]; token != nil && token.Claim(value, p.node.config.Incarnation) {
		s.counts[grantedClaimEvent]++
		p.node.SetStopClaim(ClaimGranted)
	}
}

func TestRecordedStopLetsEachSurvivorRebootBesideADeadMember(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		s.second.kill(0)
		for _, v := range []*server{s.first, s.leader, s.first} {
			v.stopWithRecord(s.listOthers(v, s.second)[0])
			startAfterReboot(v)
			s.waitForCommit()
		}
		require.Equal(t, 3, s.counts[grantedClaimEvent])
	})
}

func TestMarkerAfterARecordedStopNeedsTheWitnessOrTheRegistry(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.second.kill(0)
		s.first.stopWithRecord(s.leader)
		s.stopRegistrySilentUntil = forever
		s.leader.kill(0)
		s.leader.start()
		s.first.start()
		s.waitForCommit()

		s.first.stopWithRecord(s.leader)
		s.stopRegistrySilentUntil = 0
		s.leader.kill(0)
		s.second.start()
		s.first.start()
		s.waitForCommit()
	})
}

// startKind is a way to start the disk of a recorded stop.
type startKind struct {
	hasMarker, isTrusted, reachesWitness bool
	// registry is one of "intact", "silent" and "replaced".
	registry string
}

func listStartKinds() (kinds []startKind) {
	for _, registry := range []string{"intact", "silent", "replaced"} {
		for _, reachesWitness := range []bool{false, true} {
			kinds = append(kinds, startKind{false, false, reachesWitness, registry}, startKind{true, false, reachesWitness, registry},
				startKind{false, true, reachesWitness, registry})
		}
	}
	return kinds
}

// startBesideOneVoter starts v, which is stopped, while only witness or only other runs.
func (s *simulation) startBesideOneVoter(v, witness, other *server, kind startKind) (hasResumed bool) {
	if s.stopRegistrySilentUntil = 0; kind.registry == "silent" {
		s.stopRegistrySilentUntil = s.now + startTimeout
	} else if kind.registry == "replaced" {
		clear(s.stopTokens)
	}
	if !kind.reachesWitness {
		witness, other = other, witness
	}
	s.healNetwork()
	s.isolate(other, startTimeout)
	witness.start()
	// A blocked probe would arrive later and use up the token.
	other.dropsCalls, witness.dropsCalls = true, false
	v.hasMarker = kind.hasMarker
	v.start()
	return s.runUntil(startTimeout-TickInterval, func() bool {
		if kind.isTrusted {
			v.process.node.TrustDisk()
		}
		return v.process.node.raft != nil
	})
}

// The first start takes the disk of the stop, and the second a copy of it. A marker remains only if the first was on another host.
func TestOldDiskWithARecordedStopNeverVotes(t *testing.T) {
	t.Parallel()
	resumedKinds := map[startKind]bool{}
	for _, first := range listStartKinds() {
		for seed, second := range listStartKinds() {
			if second.isTrusted || second.hasMarker && (first.hasMarker || first.isTrusted) {
				continue
			}
			s := newSimulation(t, uint64(seed), 3, 0)
			v, witness, other := s.servers[0], s.servers[1], s.servers[2]
			startAfterReboot(s.servers...)
			s.waitUntilIntact()
			other.kill(0)
			v.stopWithRecord(witness)
			require.Equal(t, 1, s.counts[recordedStopMessage])
			copied, markedVersion := v.disk, v.markedVersion
			if !s.startBesideOneVoter(v, witness, other, first) {
				break
			}
			resumedKinds[first] = true
			v.kill(0)
			v.disk, v.markedVersion = copied, markedVersion
			require.False(t, s.startBesideOneVoter(v, witness, other, second), "first is %+v, second is %+v", first, second)
		}
	}
	require.Len(t, resumedKinds, 10)
}

// crashAfterClaims starts v, and kills it once witness has given it the token.
func (s *simulation) crashAfterClaims(v, witness *server) {
	v.start()
	s.require(s.runUntil(startTimeout, func() bool { return witness.process.node.cleanStop.token.ClaimedBy != 0 }), "the token is claimed")
	s.require(v.process.node.IsClaimingStop(), "the node has not started Raft")
	v.kill(0)
}

func TestCrashesAfterTheClaimsUseUpNoToken(t *testing.T) {
	runScenario(t, func(_ *testing.T, s scenario) {
		s.second.kill(0)
		s.isolate(s.second, time.Minute)
		for _, hasMarker := range []bool{false, true} {
			s.first.stopWithRecord(s.leader)
			if s.first.hasMarker = hasMarker; hasMarker {
				s.stopRegistrySilentUntil = forever
			}
			s.crashAfterClaims(s.first, s.leader)
			s.first.start()
			s.waitForCommit()
		}
	})
}

// A process on one host claims both tokens and crashes. The disk then runs on another host, and the first one starts again.
func TestKeptIncarnationProvesNothingAfterARunOnAnotherHost(t *testing.T) {
	for name, isOldRegistry := range map[string]bool{"current registry": false, "registry of release 0.5.0": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s scenario) {
				v, witness, other := s.first, s.leader, s.second
				other.kill(0)
				v.stopWithRecord(witness)
				registered := s.stopTokens[v.address]
				if isOldRegistry {
					stored, err := decodeMetadata(v.disk.metadata, "group")
					require.NoError(t, err)
					registered.Value |= 1
					stored.CleanStop.RegistryToken = registered.Value
					v.disk.metadata = stored.encode()
				}
				v.hasMarker = false
				s.crashAfterClaims(v, witness)
				copied, keptIncarnation := v.disk, v.keptIncarnation
				v.keptIncarnation = 0
				require.True(t, s.startBesideOneVoter(v, witness, other, startKind{isTrusted: true, registry: "intact"}))
				v.kill(0)
				registered.IsContested = registered.IsContested && !isOldRegistry
				v.disk, v.keptIncarnation = copied, keptIncarnation
				require.False(t, s.startBesideOneVoter(v, witness, other, startKind{reachesWitness: true, registry: "intact"}))
				other.dropsCalls = false
			})
		})
	}
}

// A crash follows the last write of the record, and precedes the update of the marker. Copies from before and after that write are restored in turn.
func TestCopyWithoutTheLastWriteOfARecordUsesUpAToken(t *testing.T) {
	runScenario(t, func(t *testing.T, s scenario) {
		v, witness, other := s.first, s.leader, s.second
		other.kill(0)
		v.stopWithRecord(witness)
		recorded := v.disk
		v.disk, v.markedVersion = v.previousDisk, v.previousDisk.version
		require.True(t, s.startBesideOneVoter(v, witness, other, startKind{hasMarker: true, registry: "intact"}))
		v.kill(0)
		v.disk = recorded
		require.False(t, s.startBesideOneVoter(v, witness, other, startKind{reachesWitness: true, registry: "intact"}))
		other.dropsCalls = false
	})
}

// restartWithRecord stops v beside a dead voter, and then loses the witness, the registry, both or neither.
func (f *faultInjector) restartWithRecord(v *server, duration time.Duration) {
	others := f.listOthers(v)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	witness, absent := others[0], others[1]
	absent.kill(0)
	v.stopWithRecord(witness)
	v.hasMarker = v.hasMarker && f.drawChance(50)
	if f.drawChance(25) {
		f.stopRegistrySilentUntil = f.now + 2*time.Second
	} else if f.drawChance(25) {
		clear(f.stopTokens)
	}
	v.start()
	if f.drawChance(50) {
		f.runFor(duration)
	}
	f.isolate(witness, 2*time.Second)
	absent.start()
	if f.runFor(2 * time.Second); f.drawChance(70) {
		f.reboot(absent, time.Second+duration)
		f.restoreShutdownCopy(v, 0)
	}
}

// TestSimulationWithRecordedStops takes the flags of TestSimulation.
func TestSimulationWithRecordedStops(t *testing.T) {
	runSchedules(t, *scheduleCount/4, func(t testing.TB, seed uint64) *simulation {
		return runSchedule(t, seed, append(slices.Repeat([]fault{{"recorded stop", (*faultInjector).restartWithRecord}}, 8), shutdownFaults...)...)
	}, recordedStopMessage, grantedClaimEvent, "damaged disks")
}
