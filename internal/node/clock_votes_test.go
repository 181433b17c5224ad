package node

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/hlc"
)

const (
	rightOrigin = hlc.Timestamp(1 << 50)
	dayOffset   = 24 * time.Hour
)

// parseVoters takes words of the form ADDRESS/MACHINE/ZONE. The first three are the replicas, and the first is the node itself.
func parseVoters(text string) (voters []clockVoter) {
	for index, word := range strings.Fields(text) {
		labels := strings.Split(word, "/")
		voters = append(voters, clockVoter{labels[0], labels[1], labels[2], index < 3})
	}
	return voters
}

type clockOffsets map[string]time.Duration

func (o clockOffsets) makeAnswers() clockAnswers {
	answers := clockAnswers{}
	for address, offset := range o {
		answers[address] = hlc.Answer{Time: rightOrigin.AddDuration(offset)}
	}
	return answers
}

func TestAgreedTimeMovesOnlyAsFarAsAMajorityOfTheListedMachinesRequires(t *testing.T) {
	const (
		threeMachines = "a/1/ b/2/ c/3/ d/1/ e/2/ f/3/"
		threeZones    = "a/1/x b/2/y c/3/z d/4/x e/5/y f/6/z"
		largeZone     = "a/1/x b/2/y c/3/z d/4/x e/5/x"
		unconfirmed   = time.Duration(-1)
	)
	for name, c := range map[string]struct {
		voters                 string
		own, ownWall, expected time.Duration
		walls, confirmed       clockOffsets
		isAgreed               bool
	}{
		"no answer":                   {voters: threeMachines, ownWall: dayOffset},
		"the own machine":             {voters: threeMachines, ownWall: dayOffset, walls: clockOffsets{"d": dayOffset}},
		"an isolated zone":            {voters: threeZones, ownWall: dayOffset, walls: clockOffsets{"d": dayOffset}},
		"half of the machines":        {voters: threeZones, ownWall: dayOffset, walls: clockOffsets{"b": dayOffset, "d": dayOffset}},
		"a majority in one zone":      {voters: largeZone, ownWall: dayOffset, walls: clockOffsets{"b": 0, "c": 0, "d": dayOffset, "e": dayOffset}},
		"a tie":                       {voters: threeMachines, ownWall: dayOffset, walls: clockOffsets{"b": 0}},
		"a machine that disagrees":    {voters: threeMachines, ownWall: dayOffset, walls: clockOffsets{"b": dayOffset, "e": 0}},
		"a wrong zone":                {voters: threeZones, ownWall: dayOffset, walls: clockOffsets{"b": 0, "c": 0, "d": dayOffset, "e": 0, "f": 0}, isAgreed: true},
		"a stopped clock":             {voters: threeMachines, own: -time.Minute, ownWall: -time.Minute, walls: clockOffsets{"b": 0, "c": 0}, isAgreed: true},
		"a stopped clock in a tie":    {voters: threeMachines, own: -time.Minute, ownWall: -time.Minute, walls: clockOffsets{"b": 0}, expected: -time.Minute},
		"a step of most clocks":       {voters: threeMachines, walls: clockOffsets{"b": time.Hour, "c": time.Hour}, expected: time.Hour, isAgreed: true},
		"three different clocks":      {voters: threeMachines, walls: clockOffsets{"b": time.Second, "c": time.Hour}, expected: time.Second, isAgreed: true},
		"nodes of one machine":        {voters: "a/1/ b/1/ c/1/", own: time.Hour, ownWall: time.Hour, walls: clockOffsets{"b": 0, "c": 0}, isAgreed: true},
		"a single node":               {voters: "a/1/", own: unconfirmed, isAgreed: true},
		"replicas in a tie":           {voters: threeZones, own: -time.Minute, confirmed: clockOffsets{"b": 0, "c": 0}},
		"a start beside a peer":       {voters: threeMachines, own: unconfirmed, ownWall: dayOffset, walls: clockOffsets{"b": 0}, confirmed: clockOffsets{"b": 0}},
		"a start before other shards": {voters: threeZones, own: unconfirmed, walls: clockOffsets{"b": 0}},
		"a start in a tie":            {voters: threeMachines, own: unconfirmed, ownWall: dayOffset, walls: clockOffsets{"b": 0}, expected: unconfirmed},
		"a start in an isolated zone": {voters: threeZones, own: unconfirmed, ownWall: dayOffset, walls: clockOffsets{"d": dayOffset}, expected: unconfirmed},
	} {
		comparison := clockComparison{
			voters: parseVoters(c.voters), ownAddress: "a", isConfirmed: c.own != unconfirmed, ownOrigin: rightOrigin.AddDuration(c.own),
			wallOrigin: rightOrigin.AddDuration(c.ownWall), wallAnswers: c.walls.makeAnswers(), confirmedAnswers: c.confirmed.makeAnswers(),
		}
		if c.own == unconfirmed {
			comparison.ownOrigin = comparison.wallOrigin
		}
		origin, isAgreed := comparison.chooseOrigin()
		if require.Equal(t, c.isAgreed, isAgreed, name); c.expected == unconfirmed {
			require.Zero(t, origin, name)
		} else {
			require.Equal(t, c.expected, origin.GetDurationSince(rightOrigin), name)
		}
	}
}

func TestNoMinorityOfWrongClocksAndNoDelayMovesARightClock(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		machineCount := 3 + random.IntN(4)
		wrongCount, isZoneWrong := (machineCount-1)/2, random.IntN(2) == 0
		c := clockComparison{ownAddress: "0", ownOrigin: rightOrigin, wallOrigin: rightOrigin, isConfirmed: true, wallAnswers: clockAnswers{}}
		wrongOffset, wrongZone := time.Duration(random.IntN(3)-1)*dayOffset, random.IntN(3)
		for index, rank := range random.Perm(machineCount) {
			address, zone := fmt.Sprint(index), index
			if index >= 3 {
				zone = random.IntN(3)
			}
			c.voters = append(c.voters, clockVoter{address, address, fmt.Sprint(zone), index < 3})
			origin := rightOrigin
			if isZoneWrong && zone == wrongZone || !isZoneWrong && rank < wrongCount {
				origin = origin.AddDuration(wrongOffset)
			}
			if delay := time.Duration(random.IntN(250)) * time.Millisecond; index == 0 {
				c.wallOrigin = origin
			} else if random.IntN(4) > 0 {
				c.wallAnswers[address] = hlc.Answer{ReceivedAt: delay + time.Duration(random.IntN(250))*time.Millisecond, Time: origin.AddDuration(delay)}
			}
		}
		origin, _ := c.chooseOrigin()
		require.Equal(t, rightOrigin, origin, "seed %d", seed)
	}
}
