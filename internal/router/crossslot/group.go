package crossslot

import (
	"context"
	"slices"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/redis/twophase"
)

const (
	// These limits bound the time for which a group runs under the lock of a busy tag.
	maxGroupSize  = 128
	maxGroupBytes = 256 << 10
	// After a group has failed, its members join only groups that are smaller by groupSizeDivisor. So the cause soon runs alone.
	groupSizeDivisor = 4
)

// group runs the transactions that have waited for one tag as their concatenation, so that they hold its lock only once.
// It either commits all of them in the order of members, or has no effect, and reports no error of a command.
type group struct {
	// members starts with the transaction that holds the permits.
	members                         []*transaction
	sizeLimit, byteCount, partCount int

	// The remaining fields are valid once done is closed. Without responses and unknownError, each member must start again.
	done         chan struct{}
	responses    []Response
	unknownError error
}

// isMergeable is false if the plan may end without an error and without a commit, or needs its own decider.
func (p *Plan) isMergeable() bool {
	return !p.isMSetNX() && !slices.ContainsFunc(p.parts, func(listed *part) bool { return listed.isToken || len(listed.watches) > 0 })
}

func newGroup() *group { return &group{sizeLimit: maxGroupSize, done: make(chan struct{})} }

func (g *group) isFull() bool { return len(g.members) >= g.sizeLimit }

func (g *group) tryAddMember(t *transaction) (isAdded bool) {
	byteCount, partCount := g.byteCount, g.partCount+len(t.parts)
	for _, listed := range t.parts {
		byteCount += len(listed.payload)
	}
	if len(g.members) >= min(g.sizeLimit, t.groupSizeLimit) || byteCount > maxGroupBytes || partCount > twophase.MaxSlotCount {
		return false
	}
	if len(g.members) > 0 {
		first := g.members[0]
		if t.isCommand != first.isCommand || t.Template.Protocol != first.Template.Protocol || t.Template.Principal != first.Template.Principal {
			return false
		}
	}
	g.members, g.sizeLimit, g.byteCount, g.partCount = append(g.members, t), min(g.sizeLimit, t.groupSizeLimit), byteCount, partCount
	return true
}

// runMembers ends at the first deadline or cancellation of a member.
func (g *group) runMembers() {
	defer close(g.done)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, member := range g.members {
		defer context.AfterFunc(member.lifetime, cancel)()
	}
	merged := g.mergeMembers()
	response, err := merged.repeatAttempts(ctx, (*attempt).runWrite)
	switch {
	case outcome.IsUnknown(err):
		g.unknownError = err
	case err == nil && response.publicationsByCommand != nil:
		g.splitResponse(&response)
		merged.coordinator.mergedCount.Add(int64(len(g.members)))
	}
}

// awaitResult reports whether the group has ended member.
func (g *group) awaitResult(member *transaction) (_ Response, hasEnded bool, _ error) {
	<-g.done
	if g.responses != nil {
		return g.responses[slices.Index(g.members, member)], true, nil
	}
	member.groupSizeLimit = len(g.members) / groupSizeDivisor
	return Response{}, g.unknownError != nil, g.unknownError
}

func (g *group) mergeMembers() *transaction {
	first := g.members[0]
	plan := &Plan{partsBySlot: map[slot.ID]*part{}, isWrite: true, isCommand: first.isCommand}
	merged := &transaction{
		Request:     &Request{Plan: plan, Template: first.Template, ExecutePart: first.ExecutePart},
		coordinator: first.coordinator, priority: first.priority, isContended: map[*part]bool{},
	}
	for _, member := range g.members {
		plan.appendPlan(member.Plan)
		for contended := range member.isContended {
			merged.isContended[plan.partsBySlot[contended.slot]] = true
		}
		merged.priority = min(merged.priority, member.priority)
		if member.Template.Deadline.Before(merged.Template.Deadline) {
			merged.Template.Deadline = member.Template.Deadline
		}
		if member != first {
			merged.Template.OtherConnectionIDs = append(merged.Template.OtherConnectionIDs, member.Template.ConnectionID)
		}
	}
	return merged
}

// appendPlan requires that other is mergeable, and that both plans have at most twophase.MaxSlotCount slots together.
func (p *Plan) appendPlan(other *Plan) {
	for _, appended := range other.parts {
		target, _ := p.getPart(appended.slot)
		target.payload = append(target.payload, appended.payload...)
		for _, index := range appended.commandIndexes {
			target.commandIndexes = append(target.commandIndexes, len(p.commands)+index)
		}
	}
	translateParts := func(parts []*part) (translated []*part) {
		for _, listed := range parts {
			translated = append(translated, p.partsBySlot[listed.slot])
		}
		return translated
	}
	for _, planned := range other.commands {
		p.commands = append(p.commands, plannedCommand{planned.command, translateParts(planned.parts), translateParts(planned.keyParts)})
	}
}

func (g *group) splitResponse(response *Response) {
	reader, publications := replyReader{rest: response.Reply}, response.publicationsByCommand
	if !g.members[0].isCommand {
		reader.readHeader()
	}
	for _, member := range g.members {
		var output resp.Writer
		if !member.isCommand {
			output.WriteArrayHeader(len(member.commands))
		}
		for range member.commands {
			output.WriteRaw(reader.readValue())
		}
		g.responses = append(g.responses, Response{Reply: output.Bytes(), publicationsByCommand: publications[:len(member.commands)]})
		publications = publications[len(member.commands):]
	}
}
