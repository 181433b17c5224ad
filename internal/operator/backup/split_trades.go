package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// maxExaminedTradeCount bounds the memory of a dry run.
	maxExaminedTradeCount = 500_000
	tradePageBytes        = 4 << 20
)

var errTooManyTrades = errors.New("the selection has further trades")

// SplitTrade is a transaction after the time of a restore, which reverts it for SelectedTags and not for OtherTags.
type SplitTrade struct {
	Time         time.Time `json:"time"`
	SelectedTags []string  `json:"selected_tags"`
	OtherTags    []string  `json:"other_tags"`
}

// loggedTrade holds the parts of a transaction that have been read.
type loggedTrade struct {
	// decidedAt is 0 until the decision is found. It stays so if that precedes the time of the restore.
	decidedAt hlc.Timestamp
	// isSelectedByTag has each hash tag that the transaction has changed.
	isSelectedByTag map[string]bool
	slots           []slot.ID
}

// tradeFinder reads the events of the selected slots, and then those of the other slots of their transactions.
type tradeFinder struct {
	reader     *changelog.Reader
	after      hlc.Timestamp
	isSelected func(key []byte) bool
	byID       map[keyspace.TransactionID]*loggedTrade
	trades     []*loggedTrade
}

// addSplitTrades completes the summary of a dry run on an archive. It examines the log up to its end or its first gap.
func (s *session) addSplitTrades(ctx context.Context, summary *Summary, isSelected func(key []byte) bool) error {
	if !s.isArchive() {
		return nil
	}
	_, reader, err := s.openArchive(ctx)
	if err != nil {
		return err
	}
	f := &tradeFinder{reader: reader, after: hlc.ConvertTime(*s.ToTime), isSelected: isSelected, byID: map[keyspace.TransactionID]*loggedTrade{}}
	through, err := f.readSlots(ctx, s.Slots, true)
	for readSlots := s.Slots; err == nil; {
		var unreadSlots slot.Set
		for _, trade := range f.trades {
			unreadSlots = unreadSlots.Union(slot.NewSet(trade.slots...))
		}
		unreadSlots = unreadSlots.Subtract(readSlots)
		if unreadSlots.IsEmpty() {
			break
		}
		var otherThrough hlc.Timestamp
		otherThrough, err = f.readSlots(ctx, unreadSlots, false)
		readSlots, through = readSlots.Union(unreadSlots), min(through, otherThrough)
	}
	summary.SplitTrades, summary.TradesExaminedThrough = f.listSplitTrades(), through.ToTime()
	return err
}

// readSlots returns the time up to which it has read all of slots.
func (f *tradeFinder) readSlots(ctx context.Context, slots slot.Set, addsTrades bool) (through hlc.Timestamp, _ error) {
	through = ^hlc.Timestamp(0)
	for pending := map[hlc.Timestamp]slot.Set{f.after: slots}; len(pending) > 0; {
		after := slices.Min(slices.Collect(maps.Keys(pending)))
		page, err := f.reader.ReadPage(ctx, api.LogPageRequest{Slots: pending[after], After: after, MaxBytes: tradePageBytes})
		if errors.Is(err, changelog.ErrGap) || errors.Is(err, changelog.ErrNotArchived) {
			page.Slots, through = f.findEndedSlots(pending[after], after), min(through, after)
		} else if err != nil {
			return after, err
		} else {
			pending[page.Through] = pending[page.Through].Union(page.Slots)
			err = f.addPage(&page, after, addsTrades)
			if errors.Is(err, errTooManyTrades) {
				return after, nil
			} else if err != nil {
				return after, err
			}
		}
		pending[after] = pending[after].Subtract(page.Slots)
		if pending[after].IsEmpty() {
			delete(pending, after)
		}
	}
	return through, nil
}

// findEndedSlots returns the first of slots, whose log ends at after, and the others of which that is true.
func (f *tradeFinder) findEndedSlots(slots slot.Set, after hlc.Timestamp) slot.Set {
	if after != f.after {
		return slots // They come from one page, and so from one span.
	}
	first, _ := slots.FindNext(0)
	return slot.NewSet(first)
}

func (f *tradeFinder) addPage(page *api.LogPage, after hlc.Timestamp, addsTrades bool) error {
	changes, err := changelog.DecodePage(page, after)
	for _, change := range changes {
		f.addChange(change, addsTrades)
	}
	if addsTrades && len(f.trades)+len(f.byID) > 2*maxExaminedTradeCount {
		return cmp.Or(err, errTooManyTrades)
	}
	return err
}

func (f *tradeFinder) addChange(change changelog.Change, addsTrades bool) {
	step, isStep := changelog.FindTransactionStep(change.Effects)
	trade := f.byID[step.ID]
	if trade == nil && !addsTrades {
		return
	}
	isSelectedByTag := map[string]bool{}
	for record := range change.Effects.IterateOperations() {
		if !keyspace.IsEventKey(record.Key) {
			continue
		}
		for event := range keyspace.IterateEvents(record.Value) {
			if event.HasKey() {
				isSelectedByTag[string(slot.FindHashTag(event.Key))] = f.isSelected(event.Key)
			}
		}
	}
	switch {
	case trade != nil:
	case isStep && step.Kind != changelog.StepEndOfDecision:
		trade = &loggedTrade{isSelectedByTag: map[string]bool{}}
		f.byID[step.ID] = trade
	case len(isSelectedByTag) > 1:
		trade = &loggedTrade{isSelectedByTag: map[string]bool{}, decidedAt: change.Timestamp}
	default:
		return
	}
	wasSelected := trade.hasSelectedTag()
	maps.Copy(trade.isSelectedByTag, isSelectedByTag)
	if isStep {
		trade.slots = append(append(trade.slots, step.ID.GetDeciderSlot()), step.Participants...)
	}
	if isStep && step.Kind == changelog.StepDecision {
		trade.decidedAt = change.Timestamp
	}
	if !wasSelected && trade.hasSelectedTag() {
		f.trades = append(f.trades, trade)
	}
}

func (t *loggedTrade) hasSelectedTag() bool {
	return slices.Contains(slices.Collect(maps.Values(t.isSelectedByTag)), true)
}

func (f *tradeFinder) listSplitTrades() (splitTrades []SplitTrade) {
	for _, trade := range f.trades {
		split := SplitTrade{Time: trade.decidedAt.ToTime()}
		for _, tag := range slices.Sorted(maps.Keys(trade.isSelectedByTag)) {
			if trade.isSelectedByTag[tag] {
				split.SelectedTags = append(split.SelectedTags, tag)
			} else {
				split.OtherTags = append(split.OtherTags, tag)
			}
		}
		if trade.decidedAt != 0 && split.OtherTags != nil {
			splitTrades = append(splitTrades, split)
		}
	}
	slices.SortFunc(splitTrades, func(a, b SplitTrade) int { return a.Time.Compare(b.Time) })
	return splitTrades
}
