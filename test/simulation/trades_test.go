package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/twophase"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
	"github.com/slotkv/slotkv/internal/testutil/simulator"
)

const (
	tradesFeature = "trades"
	brokenTrade   = "coins and items are not conserved"
	tradeEvent    = "a trade commits"
	playerCount   = 4
	initialCoins  = 20

	// An item is a key of its owner, so that a trade also changes the key counts.
	takeItemScript = `if redis.call('DEL', KEYS[1]) == 0 then return redis.error_reply('DECLINED no item') end`
	payScript      = `if redis.call('DECRBY', KEYS[1], ARGV[1]) < 0 then error(redis.error_reply('DECLINED no coins')) end`
)

// market is the state of the feature. Each player starts with the item of its index.
var market struct {
	playerTags []string
	traders    [maxClientCount]*client
	// unansweredTrades have a token, so any client may resend them.
	unansweredTrades [][][]string
	tokenCount       int
}

func init() {
	tradeOnly := func(s *settings) {
		s.activities, s.thinkTime, s.networkLatency = []activity{(*workload).sendTrade, (*workload).sendTrade, (*workload).auditMarket}, 60*time.Millisecond, 3*time.Millisecond
		s.burstDuration, s.clientCount, s.coldCounts = s.thinkTime, 4, []int{0}
	}
	registerFeature(feature{
		name: tradesFeature, share: 0.25, faults: []fault{routerKillFault, routerPauseFault},
		activities: []weightedActivity{{6, (*workload).sendTrade}, {2, (*workload).auditMarket}},
		configure: func(s *settings) {
			s.enableFeature(routerFeature)
			s.flushes = false
		},
		profiles: map[string]func(*settings){
			"trades": tradeOnly,
			"trades with a backup": func(s *settings) {
				s.enableFeature("backup")
				tradeOnly(s)
			},
			"trades with an archive": func(s *settings) {
				s.enableFeature("archive")
				tradeOnly(s)
			},
			"trades with skewed clocks": func(s *settings) {
				profiles["trades with an archive"](s)
				// Only a router orders the timestamps of a sequence under such clocks.
				s.faults, s.migrates, s.scenario, hasSequenceWriter = nil, false, (*schedule).advanceClockOfOneShard, true
			},
		},
		prepareData:       (*schedule).openMarket,
		checkFinalState:   (*schedule).checkMarket,
		checkRestoredData: (*schedule).checkMarket,
		listTags:          func() []string { return market.playerTags },
		ownsKey:           func(key string) bool { return strings.HasPrefix(key, "{player") },
		requiredEvents:    []string{tradeEvent},
		mutants: []mutant{
			{"a restore aborts every pending part", "trades with an archive", brokenTrade,
				[]edit{{"node/changelog/outcomes.go", "case commits:", "case commits && false:"}}},
			{"a part commits below the timestamp of its decision", "trades with skewed clocks", brokenTrade,
				[]edit{{"router/crossslot/attempt.go", ", After: decision.timestamp", ""}}},
			{"a restore commits every pending part", "trades with a backup", brokenTrade,
				[]edit{{"node/changelog/outcomes.go", "case commits:", "case commits || isKnown:"}}},
		},
	})
}

func formatCoinsKey(player int) string { return market.playerTags[player] + "coins" }
func formatItemKey(player, item int) string {
	return fmt.Sprint(market.playerTags[player], "item", item)
}

func (s *schedule) openMarket() {
	for player := range playerCount {
		market.playerTags = append(market.playerTags, findTag(fmt.Sprint("player", player, "-"), simulator.Choose(dataSlots...)))
		s.executeCommand("MSET", formatCoinsKey(player), fmt.Sprint(initialCoins), formatItemKey(player, player), "1")
	}
}

// exchangeThroughRouter returns the first error, or else the last reply.
func (c *client) exchangeThroughRouter(commands ...[]string) resp.Value {
	if market.traders[c.index] == nil {
		market.traders[c.index] = newClient(c.cluster, c.index)
	}
	trader := market.traders[c.index]
	trader.router = simulator.Choose(routers...)
	return trader.exchangeOnSlot(0, commands...)
}

// sendTrade sells an item or only moves coins. A third player sometimes gets a fee.
func (w *workload) sendTrade(c *client, _ *group) {
	players, item, price := rand.Perm(playerCount), rand.IntN(playerCount), 1+rand.IntN(8)
	buyer, seller, fee := players[0], players[1], rand.IntN(2)
	parts := [][]string{{"EVAL", payScript, "1", formatCoinsKey(buyer), fmt.Sprint(price)}, {"INCRBY", formatCoinsKey(seller), fmt.Sprint(price - fee)}}
	if fee > 0 {
		parts = append(parts, []string{"INCRBY", formatCoinsKey(players[2]), fmt.Sprint(fee)})
	}
	if simulator.WithProbability(0.6) {
		parts = append(parts, []string{"EVAL", takeItemScript, "1", formatItemKey(seller, item)}, []string{"SET", formatItemKey(buyer, item), "1", "EX", "100000"})
	}
	rand.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	hasToken := simulator.WithProbability(0.3)
	if hasToken {
		market.tokenCount++
		parts = slices.Insert(parts, 0, []string{"ONCE", fmt.Sprint(simulator.Choose(market.playerTags...), "token", market.tokenCount), "100000"})
	}
	commands := slices.Concat([][]string{{"MULTI"}}, parts, [][]string{{"EXEC"}})
	if count := len(market.unansweredTrades); count > 0 && simulator.WithProbability(0.3) {
		commands, market.unansweredTrades, hasToken = market.unansweredTrades[count-1], market.unansweredTrades[:count-1], true
	}
	requestTimes = append(requestTimes, time.Now())
	reply := c.exchangeThroughRouter(commands...)
	switch code := resp.ParseErrorCode(string(reply.Bytes)); {
	case reply.Kind == resp.KindArray:
		c.recordEvent(tradeEvent)
		if hasToken {
			c.checkReplay(commands, reply)
		}
	case strings.Contains(string(reply.Bytes), "DECLINED"):
	case len(reply.Bytes) > 0 && code != "UNAVAILABLE" && code != "UNKNOWNOUTCOME" && code != "OOM" && !strings.Contains(string(reply.Bytes), "time limit"):
		c.fail("the trade %v got the undocumented error %q", commands, reply.Bytes)
	case hasToken:
		market.unansweredTrades = append(market.unansweredTrades, commands)
	}
}

// checkReplay resends a trade that has committed with its token. The reply holds the seller's balance, so a second run would differ.
func (c *client) checkReplay(commands [][]string, expected resp.Value) {
	reply := c.exchangeThroughRouter(commands...)
	isAnswered := reply.Kind == resp.KindArray || strings.Contains(string(reply.Bytes), "DECLINED")
	if isAnswered && formatReply("", reply) != formatReply("", expected) {
		c.fail("%s twice, or has lost its reply: %s and then %s", repeatedOrder, formatReply("", expected), formatReply("", reply))
	}
}

func listMarketKeys() (keys []string) {
	for player := range playerCount {
		keys = append(keys, formatCoinsKey(player))
		for item := range playerCount {
			keys = append(keys, formatItemKey(player, item))
		}
	}
	return keys
}

func (w *workload) auditMarket(c *client, _ *group) { c.tryAudit() }

// tryAudit reads all players in one MGET, and reports whether it was answered.
func (c *client) tryAudit() (isAnswered bool) {
	reply := c.exchangeThroughRouter(append([]string{"MGET"}, listMarketKeys()...))
	if reply.Kind != resp.KindArray {
		return false
	}
	coinTotal, ownerCounts := 0, make([]int, playerCount)
	for values := range slices.Chunk(reply.Elements, 1+playerCount) {
		coins, _ := strconv.Atoi(string(values[0].Bytes)) // A missing key changes the total.
		coinTotal += max(coins, 0)
		for item, value := range values[1:] {
			ownerCounts[item] += len(value.Bytes)
		}
	}
	if coinTotal != playerCount*initialCoins || !slices.Equal(ownerCounts, slices.Repeat([]int{1}, playerCount)) {
		c.fail("%s: the players have %d coins, and the items %v owners: %s", brokenTrade, coinTotal, ownerCounts, formatReply("", reply))
	}
	return true
}

func (s *schedule) checkMarket() {
	s.waitUntil("the market can be read", func(context.Context) error {
		if !s.checker.tryAudit() {
			return fmt.Errorf("MGET of %d players has failed", playerCount)
		}
		return nil
	})
}

// advanceClockOfOneShard keeps the commit timestamps of a player's shard ahead of the others, with steps that have no other effect.
func (s *schedule) advanceClockOfOneShard() {
	const lead = 200 * time.Millisecond
	shards := shardclient.New(shardclient.Config{Seeds: s.listSeeds(), Logger: slog.New(slog.DiscardHandler)})
	defer shards.Close()
	for end := time.Now().Add(faultPhaseDuration / 2); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		step := twophase.Step{Kind: twophase.Forget, After: hlc.ConvertTime(time.Now().Add(lead))}
		request := shardclient.Request{Mode: wire.ModeStep, Slot: slot.HashKey([]byte(market.playerTags[0])), Step: step.Encode()}
		_, _ = shards.Execute(context.Background(), request) // A pause may outlast its deadline.
	}
	time.Sleep(2 * lead)
}
