package simulation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	moveEventPrefix           = "a replica moves: "
	controllerEvent           = "a controller is replaced"
	sharedZone, drainingSpare = "has two replicas in one zone", "is on a draining machine"
)

var (
	drainFault             = fault{"drain", (*injector).drainMachine}
	controllerChangeFault  = fault{"controller replacement", (*injector).replaceController}
	controllerFailureFault = fault{"controller failure", (*injector).failController}
	machineFaults          = []fault{drainFault, controllerChangeFault, controllerFailureFault}
)

func init() {
	registerFeature(feature{
		name: "machines", share: 0.08,
		faults: machineFaults,
		configure: func(s *settings) {
			s.enableFeature("spares")
			// Zone 3 needs a spare for each shard, and a later feature may raise shardCount to 3.
			s.spareCount, s.standbyCount, s.locateNode = 2+3, 1, s.locateZonedNode
		},
		profiles: map[string]func(*settings){"machines": func(s *settings) {
			s.faults = append(slices.Clone(machineFaults), longOutageFault, simulator.Choose(faults...), simulator.Choose(faults...))
			s.faultInterval, s.breakpointShare = 500*time.Millisecond, 0
		}},
		replaceData:    (*schedule).checkPlacement,
		requiredEvents: []string{moveEventPrefix + string(api.ReasonDrain)},
		mutants: []mutant{
			{"a move ignores the placement rule", "machines", sharedZone, []edit{
				{"controller/placement/risk.go", "c.ExcessCount = max(c.MemberCount-allowedCount, 0)", "_ = allowedCount"},
			}},
			{"a move takes a draining spare", "machines", drainingSpare, []edit{
				{"controller/placement/round.go", "!node.IsSpare || node.IsDraining", "!node.IsSpare"},
			}},
			{"a node keeps its list of controllers", "machines", "knows the controllers", []edit{
				{"controller/addresslist/list.go", "if len(addresses) == 0 ||", "if len(addresses) >= 0 ||"},
			}},
		},
	})
}

// locateZonedNode puts the initial replicas on one machine in each of the zones 0 to 2. Two spares are in zone 0, and the others in zone 3.
func (s *settings) locateZonedNode(index int) (machine, zone string) {
	switch spareIndex := index - s.shardCount*api.ReplicaCount; {
	case spareIndex < 0:
		return fmt.Sprint("m", index%api.ReplicaCount), fmt.Sprint("z", index%api.ReplicaCount)
	case spareIndex < 2:
		return "m3", "z0"
	default:
		return "m4", "z3"
	}
}

// callUntilAccepted repeats request with one ID, so that an attempt which has timed out cannot apply after a later request.
func callUntilAccepted[Response any](
	c *cluster, method transport.Method[api.MachinesRequest, Response], domain api.FailureDomain,
) (response Response) {
	request := api.MachinesRequest{RequestID: rand.Text(), Domains: []api.FailureDomain{domain}}
	c.waitUntil(method.Name()+" succeeds", func(ctx context.Context) (err error) {
		response, err = admin.CallController(ctx, c.admin, method, request)
		return err
	})
	return response
}

func (i *injector) drainMachine(*member) {
	machine := api.FailureDomain{Kind: api.DomainMachine, Name: simulator.Choose("m0", "m1", "m2", "m3", "m4")}
	callUntilAccepted(i.cluster, api.DrainMachines, machine)
	time.Sleep(time.Second + chooseFaultDuration())
	callUntilAccepted(i.cluster, api.UndrainMachines, machine)
}

// replaceController ignores a refusal, because another replacement may be running.
func (i *injector) replaceController(*member) {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Second)
	defer cancel()
	addresses, err := admin.CallController(ctx, i.admin, api.ListControllers, api.Empty{})
	for _, standby := range i.controllers {
		if err == nil && !slices.Contains(addresses, standby.peerAddress) {
			request := api.ReplaceControllerRequest{Controller: simulator.Choose(addresses...), Standby: standby.peerAddress}
			_, err = admin.CallController(ctx, i.admin, api.ReplaceController, request)
			i.Logf("%+v returned %v", request, err)
		}
	}
}

func (i *injector) failController(*member) {
	m := simulator.Choose(i.controllers...)
	if simulator.WithProbability(0.5) {
		i.keepDown(m, m.Process.Kill)
	} else {
		i.cutOff(m, i.listMembers(), chooseFaultDuration())
	}
}

// checkPlacement also requires that the drain of a zone completes on the healthy cluster.
func (s *schedule) checkPlacement() {
	s.checkMoveHistory()
	zone := api.FailureDomain{Kind: api.DomainZone, Name: simulator.Choose("z0", "z1", "z2", "z3")}
	if callUntilAccepted(s.cluster, api.DrainMachines, zone).Drains[0].BlockedCount > 0 {
		time.Sleep(time.Minute) // A spare that was killed three times is unusable until it has run for that long.
	}
	s.waitUntil(zone.String()+" is drained", func(ctx context.Context) error {
		report, err := admin.CallController(ctx, s.admin, api.GetPlacement, api.Empty{})
		if err == nil && report.Drains[0].ReplicaCount > 0 {
			s.checkMoveHistory()
			err = fmt.Errorf("the report is %+v", report)
		}
		return err
	})
	s.waitUntilHealthy()
	s.checkMoveHistory()
	for _, m := range slices.Concat(s.nodes, s.spares) {
		s.waitUntil(m.Name+" knows the controllers", func(ctx context.Context) error {
			expected, leaderErr := admin.CallController(ctx, s.admin, api.ListControllers, api.Empty{})
			known, err := admin.CallNode(ctx, s.admin, m.clientAddress, api.ListKnownControllers, api.Empty{})
			if !slices.Equal(known, expected) || len(known) != api.ReplicaCount {
				return errors.Join(leaderErr, err, fmt.Errorf("it lists %v, and the leader %v", known, expected))
			}
			return nil
		})
	}
}

var (
	movePattern  = regexp.MustCompile(`starts to replace its .*replica (\S+) by (\S+) \((\w+)\)`)
	drainPattern = regexp.MustCompile(`^(?:machine|zone) (\S+) (starts to drain|accepts replicas again)`)
)

// checkMoveHistory replays the controllers' events, which have the order of their log.
func (s *schedule) checkMoveHistory() {
	var events []api.Event
	s.waitUntil("the events are listed", func(ctx context.Context) (err error) {
		events, err = admin.CallController(ctx, s.admin, api.ListEvents, api.EventsRequest{Kinds: []api.EventKind{api.EventMembership}})
		return err
	})
	locateAddress := func(address string) (machine, zone string) {
		index, err := strconv.Atoi(s.findNode(address).Name[1:])
		s.requireNoError(err)
		return s.locateNode(index)
	}
	isDraining, zones := map[string]bool{}, map[api.ShardID][]string{}
	for shard := range api.ShardID(s.shardCount) {
		zones[shard] = []string{"z0", "z1", "z2"}
	}
	for _, event := range events {
		if strings.HasPrefix(event.Message, "the controllers start to replace") {
			s.recordEvent(controllerEvent)
		} else if match := drainPattern.FindStringSubmatch(event.Message); match != nil {
			isDraining[match[1]] = match[2] == "starts to drain"
		} else if match := movePattern.FindStringSubmatch(event.Message); match != nil {
			_, formerZone := locateAddress(match[1])
			machine, zone := locateAddress(match[2])
			shardZones := zones[event.Shards[0]]
			if zone != formerZone && slices.Contains(shardZones, zone) {
				s.fail("a shard %s: %s", sharedZone, event.Message)
			} else if isDraining[machine] || isDraining[zone] {
				s.fail("a chosen spare %s: %s", drainingSpare, event.Message)
			}
			shardZones[slices.Index(shardZones, formerZone)] = zone
			s.recordEvent(moveEventPrefix + match[3])
		}
	}
}
