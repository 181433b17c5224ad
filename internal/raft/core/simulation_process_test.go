package core

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
)

// server is a machine. It outlives its processes.
type server struct {
	simulation *simulation
	address    string
	process    *process
	// supportedVersion, unless it is 0, replaces the one in its reports.
	supportedVersion clusterversion.Version

	disk diskContent
	// needsSnapshot is the argument of LoadStoredState.
	needsSnapshot bool
	// damagedStoreIndex is the checkpoint of the state machine that was last discarded.
	damagedStoreIndex uint64
	// The durability marker lasts until a reboot.
	hasMarker     bool
	markedVersion uint64
	// previousDisk is disk before its last write.
	previousDisk diskContent
	// keptIncarnation is 0 unless the host has one.
	keptIncarnation uint64
	// formerCopyID is the member ID in the directory that returnToFormerHost has last started.
	formerCopyID uint64
	// shutdownCopies are the disks after the clean shutdowns.
	shutdownCopies []diskContent

	diskDelay                                             time.Duration
	diskStalledUntil, applyStalledUntil, readStalledUntil time.Duration
	isDiskFull                                            bool
	ownLoad                                               OwnLoad
	// snapshotStalledUntil delays the data of an accepted snapshot.
	snapshotStalledUntil time.Duration
	// writesUntilFailure, if positive, counts down to a write that fails.
	writesUntilFailure    int
	blockedUntil          [8]time.Duration
	storeReadStalledUntil time.Duration
	// minDiskDelay is added to the random delay of each write.
	minDiskDelay time.Duration
	dropsCalls   bool
	// lostUptime is the time for which the monotonic clock has stood still.
	lostUptime time.Duration
	resources
	linkQueues
}

// process is the simulation's counterpart of replica.Replica. Each of its events is one step.
type process struct {
	*server
	node        *Node
	log         *simulatedLog
	machine     simulatedMachine
	pausedUntil time.Duration
	streams     []*simulatedStream
	view        View
	// knownGeneration is that of the registry at the start.
	knownGeneration uint64

	timerVersions [TimerCount]int
	isRequested   [TaskCount]bool
	// applierJobs run one at a time. Each ends with finishJob.
	applierJobs  []func()
	isRecovering bool
	// isRestoreCanceled makes the running restore fail.
	isRestoreCanceled bool
	// leadershipCount changes when a leadership begins or ends.
	leadershipCount int
	// leaderTerm is the latest one, which may have ended.
	leaderTerm    *LeaderTerm
	followerReads []followerRead
}

func (v *server) start() {
	if v.process != nil {
		return
	}
	s := v.simulation
	s.trace("%s starts", v.address)
	s.startCount++
	p := &process{server: v, log: v.openLog(), machine: simulatedMachine{v.disk.checkpointIndex}}
	v.writesUntilFailure = 0
	stored, err := LoadStoredState(p.log, &p.machine, "group", v.needsSnapshot)
	if errors.Is(err, ErrLogDiscontinuous) {
		v.disk = diskContent{checkpointIndex: v.disk.checkpointIndex}
		p.log = v.openLog()
		stored, err = LoadStoredState(p.log, &p.machine, "group", false)
		stored.HasHistory = true
	}
	s.require(err == nil, fmt.Sprint("the stored state loads: ", err))
	var transition *Transition
	peers, mayBootstrap := s.getAssignment(v)
	p.node, transition = NewNode(Config{
		MinVersion: min(clusterversion.MinPeer, cmp.Or(v.supportedVersion, clusterversion.Latest)),

		Group: "group", Address: v.address, Peers: peers, MayBootstrap: mayBootstrap,
		AnnouncesCommits: s.announcesCommits, Log: p.log, Host: p, Random: s.random, Incarnation: stored.ChooseIncarnation(p.log, s.startCount), ReadClock: v.readClock,
		GetResumptionCount: v.getResumptionCount, ReadUptime: func() time.Duration { return s.now - v.lostUptime }, MeasureUsage: v.measureUsage,
	}, stored)
	v.process = p
	p.knownGeneration = s.generations.registered.Generation
	s.require(transition.Write(p.log, &p.machine) == nil && p.node.FinishTransition(transition) == nil, "a node starts")
	p.RequestTask(TaskRecovery)
	if p.node.NeedsFirstCheck() {
		p.checkGeneration(p.node.FinishFirstCheck)
	}
}

// kill ends the process. Its peers notice after closeDelay, and may not get all that it has sent.
func (v *server) kill(closeDelay time.Duration) {
	p, s := v.process, v.simulation
	if p == nil {
		return
	}
	s.trace("%s stops", v.address)
	v.process = nil
	for _, stream := range p.streams {
		if peer := stream.peer; peer != nil {
			peer.inbox = peer.inbox[:s.random.IntN(len(peer.inbox)+1)]
		}
		s.schedule(nil, closeDelay, stream.Close)
	}
}

func (v *server) losePower() {
	v.kill(v.simulation.drawDuration(time.Second))
	v.hasMarker, v.keptIncarnation = false, 0
}

func (p *process) isRunning() bool { return p.process == p }

func (p *process) schedule(delay time.Duration, run func()) { p.simulation.schedule(p, delay, run) }

// scheduleWrite runs write when the disk has done it, and then finish. A failed write restarts the process.
func (p *process) scheduleWrite(write func() error, finish func()) {
	s := p.simulation
	p.schedule(s.drawDuration(p.diskDelay)+p.minDiskDelay, func() {
		if s.now < p.diskStalledUntil {
			p.schedule(min(p.diskStalledUntil-s.now, TickInterval), func() { p.scheduleWrite(write, finish) })
		} else if err := write(); err != nil {
			s.counts["failed writes"]++
			p.kill(0)
			s.schedule(nil, s.drawDuration(200*time.Millisecond), p.start)
		} else {
			p.schedule(s.drawDuration(p.diskDelay/8), finish)
		}
	})
}

func (p *process) finishStep() {
	if !p.isRunning() {
		return
	}
	if p.node.raft != nil {
		p.simulation.require(p.node.metadata.SupersededBy == 0, "a fenced replica takes no part in Raft")
	}
	output := p.node.FinishStep()
	output.RunCallbacks()
	p.checkFollowerReads()
	if output.NeedsApply {
		p.RequestTask(TaskApply)
	}
	if output.NeedsAppend {
		if batch, hasBatch := p.node.BeginAppend(); hasBatch {
			p.scheduleWrite(func() error { return p.log.Append(batch.State, batch.Entries) }, p.node.FinishAppend)
		} else {
			p.finishStep()
		}
	}
}

// checkDurability requires that a vote or an acknowledgement follows its write.
func (p *process) checkDurability(message *raftpb.Message) {
	state := p.log.GetState()
	if message.GetReject() || message.GetTerm() < state.Term {
		return
	}
	p.checkFencing()
	switch _, last := p.log.GetBounds(); message.GetType() {
	case raftpb.MsgVoteResp:
		p.simulation.require(state.Term == message.GetTerm() && state.Vote == message.GetTo(), "a vote is durable before it is sent")
	case raftpb.MsgAppResp:
		p.simulation.require(last.Index >= message.GetIndex(), "an entry is durable before it is acknowledged")
	}
}

func (p *process) StartTimer(timer Timer, delay time.Duration) {
	p.timerVersions[timer]++
	version, deadline := p.timerVersions[timer], p.simulation.now+delay
	p.schedule(delay+p.simulation.drawDuration(200*time.Microsecond), func() {
		if p.timerVersions[timer] == version {
			p.node.SetOwnLoad(p.ownLoad)
			p.node.SetSlowRead(p.simulation.now < p.storeReadStalledUntil)
			p.node.HandleTimer(timer, p.simulation.now-deadline)
		}
	})
}

func (p *process) StopTimer(timer Timer)       { p.timerVersions[timer]++ }
func (p *process) RunCallback(callback func()) { p.schedule(0, callback) }
func (p *process) PublishView(view View)       { p.view = view }
func (p *process) AnnounceChange()             {}
func (p *process) BeginLeaderTerm()            {}
func (p *process) EndLeaderTerm()              {}
func (p *process) EndLeadership()              { p.leadershipCount++ }

func (p *process) BeginLeadership() {
	p.leadershipCount++
	p.simulation.checkLeader(p.node)
	if p.node.election.cause == CauseSuccessor {
		p.simulation.counts["handovers to a successor"]++
	}
	if p.node.IsLogOnly() {
		p.simulation.counts["log-only leaders"]++
	}
}

func (p *process) Log(level slog.Level, message string, attributes ...any) {
	p.simulation.counts[message]++
	p.simulation.require(message != formerCopyMessage || p.node.metadata.MemberID == p.formerCopyID, "only a former directory is taken for one")
	if *isTracing {
		p.simulation.trace("%s %s %s %v", p.address, level, message, attributes)
	}
}

// bindToLeadership returns a function that calls finish unless the current leadership has ended.
func (p *process) bindToLeadership(finish func(isSuccess bool)) func(bool) {
	count := p.leadershipCount
	return func(isSuccess bool) {
		if p.leadershipCount == count {
			finish(isSuccess)
		}
	}
}

func (p *process) CheckGeneration() {
	finish := p.bindToLeadership(func(bool) { p.node.FinishLeaderCheck() })
	p.schedule(0, func() { p.checkGeneration(func() { finish(true) }) })
}

func (p *process) RequestTask(task Task) {
	if p.isRequested[task] {
		return
	}
	switch p.isRequested[task] = true; task {
	case TaskApply:
		p.queueJob(p.applyEntries)
	case TaskRecovery:
		p.schedule(0, func() { p.runRecovery(10 * time.Millisecond) })
	case TaskGenerationCheck:
		p.runGenerationCheck()
	case TaskMaintenance:
		p.schedule(p.simulation.drawDuration(time.Millisecond), p.maintainLog)
	}
}

func (p *process) queueJob(job func()) {
	if p.applierJobs = append(p.applierJobs, job); len(p.applierJobs) == 1 {
		p.schedule(p.simulation.drawDuration(100*time.Microsecond), job)
	}
}

func (p *process) finishJob() {
	if p.applierJobs = p.applierJobs[1:]; len(p.applierJobs) > 0 {
		p.schedule(0, p.applierJobs[0])
	}
}

func (p *process) applyEntries() {
	p.isRequested[TaskApply] = false
	batch := p.node.BeginApply()
	var entries []*raftpb.Entry
	for _, request := range batch.Requests {
		entries = append(entries, request.GetEntries()...)
	}
	p.continueApply(&batch, entries)
}

func (p *process) continueApply(batch *ApplyBatch, entries []*raftpb.Entry) {
	s := p.simulation
	if s.now < p.applyStalledUntil {
		p.schedule(p.applyStalledUntil-s.now, func() { p.continueApply(batch, entries) })
		return
	}
	for i, entry := range entries {
		s.checkApplied(entry)
		if entry.GetType() != raftpb.EntryNormal {
			p.checkMembershipStep(entry)
			update, err := p.node.DecodeMembership(entry)
			s.require(err == nil, "a membership entry decodes")
			if update != nil {
				if next := &update.updated.Membership; len(next.listVoters()) < len(p.node.metadata.Membership.listVoters()) {
					s.require(len(next.listVoters())/2 >= len(next.Addresses)/2, "a removal keeps the quorum at a majority of the listed replicas")
				}
				p.scheduleWrite(func() error { return p.log.SaveMetadata(update.Metadata) }, func() {
					p.node.ApplyMembership(update)
					p.schedule(0, func() { p.continueApply(batch, entries[i:]) })
				})
				return
			}
		}
		var result any
		if !batch.IsLogOnly {
			result = p.machine.Apply(entry.GetIndex(), nil)
		}
		batch.FinishEntry(entry, result)
	}
	p.schedule(s.drawDuration(100*time.Microsecond), func() {
		if leaderTerm := p.node.FinishApply(batch); leaderTerm != nil {
			s.require(s.committed[p.machine.index].term == leaderTerm.Term && !p.node.HasOpenProposals(), "a leader term starts from all earlier entries")
			s.require(!p.node.applier.isIncomplete, "a replica that lacks tables begins no leader term")
			p.leaderTerm = leaderTerm
			p.schedule(0, func() { p.sendRequests(leaderTerm) })
		}
		p.finishJob()
	})
}

// sendRequests continues until just after the end of leaderTerm.
func (p *process) sendRequests(leaderTerm *LeaderTerm) {
	s := p.simulation
	for s.requestInterval > 0 {
		if s.drawChance(50) {
			p.propose(leaderTerm)
		} else {
			p.read(leaderTerm)
		}
		if s.drawChance(70) {
			break
		}
	}
	if p.node.leadership.leaderTerm == leaderTerm {
		delay := s.drawDuration(s.requestInterval)
		if s.requestInterval == 0 {
			delay = 5 * TickInterval
		}
		p.schedule(delay, func() { p.sendRequests(leaderTerm) })
	}
}

func (p *process) propose(leaderTerm *LeaderTerm) *writeRequest {
	s := p.simulation
	request := &writeRequest{proposer: p, data: strconv.Itoa(s.requestCount)}
	s.requestCount++
	s.requests = append(s.requests, request)
	proposal := &Proposal{
		Done: func(outcome Outcome, result any) {
			s.require(request.outcome == 0, "a proposal has one outcome")
			s.require(outcome != Committed || s.isCommitted(request) && result == request.position.Index, "a committed proposal has applied")
			request.outcome = outcome
			s.counts[[...]string{Committed: "committed", Dropped: "dropped", Unknown: "unknown"}[outcome]]++
		},
		OnCommit: func(data []byte) {
			s.require(string(data) == request.data && p.machine.index+1 >= request.position.Index, "a commit notice follows all earlier applies")
			s.checkApplied(&raftpb.Entry{Term: &request.position.Term, Index: &request.position.Index, Data: data})
		},
	}
	p.node.Propose(leaderTerm, []byte(request.data), proposal)
	request.position = proposal.position
	return request
}

// read sees the leader's whole log, so it is stale only if a later term has committed.
func (p *process) read(leaderTerm *LeaderTerm) {
	s := p.simulation
	isStale := s.getLastCommitted().Term > leaderTerm.Term
	if isStale {
		s.counts["reads at a deposed leader"]++
	}
	p.node.Confirm(leaderTerm, func(isConfirmed bool) { s.require(!isConfirmed || !isStale, "a confirmed read is not stale") })
}

func (p *process) maintainLog() {
	s := p.simulation
	p.isRequested[TaskMaintenance] = false
	if !p.node.MayTruncateLog() {
		return
	}
	if p.node.IsProofDue() {
		s.counts["vote floors reached"]++
		s.require(p.log.StartDurabilityMarker() == nil, "the durability marker starts")
		p.node.FinishProof()
	}
	p.node.SetDiskFull(p.isDiskFull)
	if s.drawChance(10) {
		p.disk.checkpointIndex = p.machine.index
		retainsEntries := s.drawChance(70)
		p.log.truncate(min(p.machine.index, p.node.FindRetainedIndex(func(uint64, bool) bool { return retainsEntries })))
	}
}

// poll calls check in a step of its own every 25 ms, until it returns true or timeout has passed.
func (p *process) poll(timeout time.Duration, check func() bool) {
	const interval = 25 * time.Millisecond
	if !check() && timeout > 0 {
		p.schedule(interval, func() { p.poll(timeout-interval, check) })
	}
}

// requestMembers asks for the simulation's addresses, as the controller does until they vote.
func (p *process) requestMembers() {
	p.schedule(0, func() {
		_, _ = p.node.PollMembers(&MembersRequest{Addresses: p.simulation.addresses}) // A follower refuses.
	})
}

func (p *process) requestTransfer(request TransferRequest, done func(error)) {
	p.schedule(0, func() {
		p.poll(2*time.Second, func() bool {
			isDone, err := p.node.PollTransfer(&request)
			if isDone || err != nil {
				done(err)
			}
			return isDone || err != nil
		})
	})
}

func (p *process) probePeers(probe Probe, done func(map[string]Report)) {
	reports, pendingCount := map[string]Report{}, len(probe.Addresses)
	finish := func() {
		if done != nil {
			done(maps.Clone(reports))
			done = nil
		}
	}
	for _, address := range probe.Addresses {
		var report Report
		p.call(address, callTimeout, func(callee *process, reply func()) {
			callee.storeResumptionCount(probe.Request.MemberID, probe.Request.ResumptionCount)
			callee.node.HandleProbe(probe.Request)
			callee.schedule(0, func() {
				report = callee.node.MakeReport(probe.Request.MemberID)
				report.SupportedVersion = cmp.Or(callee.supportedVersion, report.SupportedVersion)
				p.simulation.require(report.LoadPendingVoters(callee.log) == nil, "the pending voters load")
				reply()
			})
		}, func(isAnswered bool) {
			if isAnswered {
				reports[address] = report
			}
			if pendingCount--; pendingCount == 0 {
				finish()
			} else if isAnswered && report.IsLeader {
				p.schedule(100*time.Millisecond, finish)
			}
		})
	}
	if pendingCount == 0 {
		p.schedule(0, finish)
	}
}

func (p *process) probeForRecovery(attempt *RecoveryAttempt, done func(map[string]Report)) {
	p.probePeers(attempt.MakeProbe(), func(peers map[string]Report) {
		relayAddress, probe := attempt.MakeRelayedProbe(peers)
		if relayAddress == "" {
			done(peers)
			return
		}
		var relayed map[string]Report
		p.call(relayAddress, 2*callTimeout, func(relay *process, reply func()) {
			relay.probePeers(relay.node.RestrictToActiveMembers(probe), func(reports map[string]Report) {
				relayed = reports
				reply()
			})
		}, func(isAnswered bool) {
			if isAnswered {
				maps.Copy(peers, relayed)
			}
			done(peers)
		})
	})
}

func (p *process) runRecovery(interval time.Duration) {
	p.isRequested[TaskRecovery] = false
	if p.isRecovering || !p.node.NeedsRecovery() {
		return
	}
	p.isRecovering = true
	retry := func() {
		p.schedule(interval, func() {
			p.isRecovering = false
			p.runRecovery(min(2*interval, 500*time.Millisecond))
		})
	}
	finish := func(transition *Transition) {
		if transition == nil {
			retry()
			return
		}
		interval = 5 * time.Millisecond
		p.queueJob(func() { p.runTransition(transition, retry) })
	}
	attempt := p.node.BeginRecovery()
	p.simulation.require(attempt.Own.LoadPendingVoters(p.log) == nil, "the pending voters load")
	p.claimStopToken()
	p.probeForRecovery(attempt, func(peers map[string]Report) {
		step, err := p.node.PlanRecovery(attempt, peers)
		p.simulation.require(err == nil, "no replica takes the group for another one")
		if step.RepeatsAtOnce {
			interval = 5 * time.Millisecond
		}
		if step.LeaderAddress == "" {
			finish(step.Transition)
			return
		}
		p.requestAdmission(step, func(admitted Membership, err error) { finish(p.node.FinishJoin(attempt, step, admitted, err)) })
	})
}

func (p *process) requestAdmission(step RecoveryStep, done func(Membership, error)) {
	const timeout = 2 * time.Second
	var admitted Membership
	var err error
	p.call(step.LeaderAddress, timeout, func(leader *process, reply func()) {
		if s := p.simulation; leader.node.metadata.Membership.findAddress(p.address) != nil {
			if !slices.Contains(s.damaged, p.server) && leader.node.isLeader() && p.node.metadata.MemberID != 0 {
				s.counts["rejoins of intact disks"]++
			}
			s.noteDamage(p.server)
		}
		leader.poll(timeout, func() (isDone bool) {
			if admitted, isDone, err = leader.node.PollJoin(&step.Join); isDone || err != nil {
				reply()
			}
			return isDone || err != nil
		})
	}, func(isAnswered bool) {
		if isAnswered {
			done(admitted, err)
		} else {
			done(Membership{}, errors.New("timeout"))
		}
	})
}

// runTransition ends the running job, and then calls done.
func (p *process) runTransition(transition *Transition, done func()) {
	finish := func() {
		p.finishJob()
		done()
	}
	if !p.node.BeginTransition(transition) {
		finish()
		return
	}
	p.poll(time.Hour, func() bool {
		if p.node.IsAppending() {
			return false
		}
		p.scheduleWrite(func() error { return transition.Write(p.log, &p.machine) }, func() {
			p.simulation.require(p.node.FinishTransition(transition) == nil, "a transition finishes")
			finish()
		})
		return true
	})
}

func (p *process) SendSnapshot(recipient Member) {
	report := p.bindToLeadership(func(isInstalled bool) { p.node.ReportSnapshot(recipient.ID, isInstalled) })
	p.queueJob(func() {
		descriptor, err := p.node.DescribeSnapshot()
		p.simulation.require(err != nil || descriptor.Position.Index == p.machine.index || !p.node.isLeader(), "a snapshot describes the state machine")
		p.finishJob()
		if err != nil {
			report(false)
			return
		}
		isInstalled := false
		p.call(recipient.Address, 3*time.Second, func(callee *process, reply func()) {
			callee.queueJob(func() {
				callee.installSnapshot(recipient.ID, descriptor, func(isSuccess bool) {
					isInstalled = isSuccess
					reply()
				})
			})
		}, func(isAnswered bool) {
			if isAnswered && isInstalled {
				report(true)
			} else {
				p.schedule(200*time.Millisecond, func() { report(false) })
			}
		})
	})
}

func (p *process) installSnapshot(recipientID uint64, descriptor SnapshotDescriptor, done func(isInstalled bool)) {
	metadata, err := p.node.BeginRestore(recipientID, descriptor)
	p.restoreMachine(descriptor.Position.Index, metadata, err, done)
}

func (p *process) CancelRestore() { p.isRestoreCanceled = true }

// receiveSnapshotData calls done when the data has arrived or the restore is canceled.
func (p *process) receiveSnapshotData(done func()) {
	s := p.simulation
	p.schedule(s.drawDuration(50*time.Millisecond), func() {
		if p.isRestoreCanceled {
			s.counts["canceled restores"]++
		} else if s.now < p.snapshotStalledUntil {
			p.receiveSnapshotData(done)
			return
		}
		done()
	})
}

// restoreMachine takes the results of BeginRestore or BeginSalvage, and ends the running job.
func (p *process) restoreMachine(index uint64, metadata []byte, err error, done func(isInstalled bool)) {
	s := p.simulation
	if metadata == nil {
		p.finishJob()
		done(err == nil)
		return
	}
	p.isRestoreCanceled = false
	p.scheduleWrite(func() error { return p.log.SaveMetadata(metadata) }, func() {
		p.receiveSnapshotData(func() {
			if s.drawChance(s.lossPercent) || p.isRestoreCanceled {
				p.node.EndRestore()
				p.finishJob()
				done(false)
				return
			}
			if s.counts["snapshots"]++; p.node.IsLogOnly() {
				s.counts["snapshots for log-only replicas"]++
			}
			p.machine.index, p.disk.checkpointIndex = index, index
			p.runTransition(MakeSnapshotTransition(), func() {
				p.node.EndRestore()
				done(true)
			})
		})
	})
}
