package workload

import (
	"fmt"
	"math"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	playersPerBoard = 1000
	topLength       = 10
	shopItemCount   = 64
	initialStock    = 1 << 40
)

// leaderboards are sorted sets that many players share. Player p is the member
// "p" of board p mod boardCount, and its score counts its increments.
type leaderboards struct {
	players, boards *population
	scores          *counterTable
}

func buildLeaderboards(w *Workload) {
	boardCount := (int(w.records.count) + playersPerBoard - 1) / playersPerBoard
	l := &leaderboards{w.records, newPopulation(w.Config, "board", boardCount, w.Config.Slots), newCounterTable(w.records.count)}
	kinds := []*Kind{
		{
			Name: "add-score", IsWrite: true, begin: l.scores.beginIncrement,
			encode: l.encodeAddScore, check: l.checkAddScore, abandon: l.scores.abandonIncrement,
		},
		{Name: "get-rank", begin: l.scores.beginRead, encode: l.encodeGetRank, check: l.checkGetRank},
		{Name: "get-top", begin: l.scores.beginRead, encode: l.encodeGetTop, check: l.checkGetTop},
	}
	for _, kind := range kinds {
		kind.records = l.players
		kind.locate = func(player uint32) slot.ID { return l.boards.locate(l.findBoard(player)) }
	}
	w.addKinds(kinds...)
	w.datasets = append(w.datasets, dataset{
		load: newLoadKind(l.boards, l.encodeLoad, func(replies *replyCursor) {
			replies.readInteger()
			replies.readInteger()
		}),
		readBack: &Kind{Name: "read-back", records: l.boards, encode: l.encodeReadBack, check: l.checkReadBack},
	})
}

func (l *leaderboards) findBoard(player uint32) uint32 { return player % l.boards.count }

func (l *leaderboards) countMembers(board uint32) int {
	return int((l.players.count - board + l.boards.count - 1) / l.boards.count)
}

func (l *leaderboards) encodeLoad(e *Encoder, o *Operation) {
	e.beginKeyCommand("DEL", l.boards, o.record, "", 0)
	e.beginKeyCommand("ZADD", l.boards, o.record, "", 2*l.countMembers(o.record))
	for player := o.record; player < l.players.count; player += l.boards.count {
		e.WriteBulkInt(0)
		e.WriteBulkInt(int64(player))
	}
}

func (l *leaderboards) encodeAddScore(e *Encoder, o *Operation) {
	e.beginKeyCommand("ZINCRBY", l.boards, l.findBoard(o.record), "", 2)
	e.WriteBulkInt(1)
	e.WriteBulkInt(int64(o.record))
}

func (l *leaderboards) checkAddScore(o *Operation, replies *replyCursor) error {
	score := replies.readBulkInteger()
	if replies.err != nil {
		return nil
	}
	return l.scores.acknowledgeIncrement(o, score)
}

func (l *leaderboards) encodeGetRank(e *Encoder, o *Operation) {
	for _, name := range [...]string{"ZSCORE", "ZREVRANK"} {
		e.beginKeyCommand(name, l.boards, l.findBoard(o.record), "", 1)
		e.WriteBulkInt(int64(o.record))
	}
}

// checkGetRank can only bound the rank, which depends on increments in flight.
func (l *leaderboards) checkGetRank(o *Operation, replies *replyCursor) error {
	score, rank := replies.readBulkInteger(), replies.readInteger()
	if memberCount := l.countMembers(l.findBoard(o.record)); rank < 0 || rank >= int64(memberCount) {
		return fmt.Errorf("the rank is %d on a board of %d members", rank, memberCount)
	}
	return l.scores.checkRead(o.record, o.startState.floor, score)
}

func (l *leaderboards) encodeRange(e *Encoder, board uint32, length int) {
	e.beginKeyCommand("ZREVRANGE", l.boards, board, "", 3)
	e.WriteBulkInt(0)
	e.WriteBulkInt(int64(length - 1))
	e.WriteBulkString("WITHSCORES")
}

// readRange requires the best members of board in descending order, and returns the last score.
func (l *leaderboards) readRange(
	replies *replyCursor, board uint32, length int, getFloor func(player uint32) uint32,
) (lowestScore int64, err error) {
	length = min(length, l.countMembers(board))
	replies.expectLength(2 * length)
	lowestScore = math.MaxInt64
	var previousMember []byte
	for range length {
		member := replies.readBulk()
		player, score := replies.parseInteger(member), replies.readBulkInteger()
		if replies.err != nil || player < 0 || player >= int64(l.players.count) || l.findBoard(uint32(player)) != board {
			return 0, fmt.Errorf("player %d is not a member of board %d", player, board)
		}
		if score > lowestScore || score == lowestScore && string(member) >= string(previousMember) {
			return 0, fmt.Errorf("player %d with score %d is out of order", player, score)
		}
		if err := l.scores.checkRead(uint32(player), getFloor(uint32(player)), score); err != nil {
			return 0, fmt.Errorf("player %d: %w", player, err)
		}
		lowestScore, previousMember = score, member
	}
	return lowestScore, nil
}

func (l *leaderboards) encodeGetTop(e *Encoder, o *Operation) {
	l.encodeRange(e, l.findBoard(o.record), topLength)
}

func (l *leaderboards) checkGetTop(o *Operation, replies *replyCursor) error {
	isListed := false
	lowestScore, err := l.readRange(replies, l.findBoard(o.record), topLength, func(player uint32) uint32 {
		if player != o.record {
			return 0
		}
		isListed = true
		return o.startState.floor
	})
	if err == nil && !isListed && int64(o.startState.floor) > lowestScore {
		return fmt.Errorf("the top list ends at score %d and omits this player, who has at least %d", lowestScore, o.startState.floor)
	}
	return err
}

func (l *leaderboards) encodeReadBack(e *Encoder, o *Operation) {
	// One more than fits shows a surplus member.
	l.encodeRange(e, o.record, playersPerBoard+1)
}

func (l *leaderboards) checkReadBack(o *Operation, replies *replyCursor) error {
	_, err := l.readRange(replies, o.record, playersPerBoard, func(player uint32) uint32 {
		return l.scores.getState(player).getFloor()
	})
	return err
}

// buildShop adds the stock counters that all players draw from.
func buildShop(w *Workload) {
	items := newPopulation(w.Config, "stock", shopItemCount, w.Config.Slots)
	soldCounts := newCounterTable(items.count)
	getStock := newCounterReadKind("get-stock", items, soldCounts,
		func(e *Encoder, o *Operation) { e.beginKeyCommand("GET", items, o.record, "", 0) },
		func(replies *replyCursor) int64 { return initialStock - replies.readBulkInteger() })
	w.addKinds(getStock, &Kind{
		Name: "take-stock", IsWrite: true, records: items, begin: soldCounts.beginIncrement, abandon: soldCounts.abandonIncrement,
		encode: func(e *Encoder, o *Operation) { e.beginKeyCommand("DECR", items, o.record, "", 0) },
		check: func(o *Operation, replies *replyCursor) error {
			return soldCounts.acknowledgeIncrement(o, initialStock-replies.readInteger())
		},
	})
	encodeLoad := func(e *Encoder, o *Operation) {
		e.beginKeyCommand("SET", items, o.record, "", 1)
		e.WriteBulkInt(initialStock)
	}
	w.datasets = append(w.datasets, dataset{
		load:     newLoadKind(items, encodeLoad, func(replies *replyCursor) { replies.expectStatus("OK") }),
		readBack: getStock,
	})
}
