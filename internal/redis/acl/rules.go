// Package acl parses and evaluates Redis's rules for commands, keys and channels.
package acl

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// Rules is immutable. A command is allowed if one selector allows it with all its keys and channels.
type Rules struct{ selectors []selector }

type selector struct {
	// allowsCommand is indexed by command.Command.ID.
	allowsCommand []bool
	keyPatterns   []keyPattern
	// everyKeyAccess is the access of the pattern "*".
	everyKeyAccess     command.KeyAccess
	channelPatterns    [][]byte
	allowsEveryChannel bool
}

type keyPattern struct {
	pattern []byte
	access  command.KeyAccess
}

// Verdict is the result of a check. Of the denials of several selectors, the highest is reported.
type Verdict uint8

// The verdicts.
const (
	Allowed Verdict = iota
	CommandDenied
	KeyDenied
	ChannelDenied
)

// CheckCommand takes args that have passed command.Lookup.
func (r *Rules) CheckCommand(cmd *command.Command, args [][]byte) (verdict Verdict) {
	for index := range r.selectors {
		own := r.selectors[index].checkCommand(cmd, args)
		if own == Allowed {
			return Allowed
		}
		verdict = max(verdict, own)
	}
	return verdict
}

func (s *selector) checkCommand(cmd *command.Command, args [][]byte) Verdict {
	if !s.allowsCommand[cmd.ID] {
		return CommandDenied
	}
	if s.everyKeyAccess != command.FullAccess {
		for key, access := range cmd.IterateKeyAccess(args) {
			if !s.allowsKey(key, access) {
				return KeyDenied
			}
		}
	}
	if !s.allowsEveryChannel && cmd.Has(command.PubSub) {
		channels, arePatterns := cmd.SelectChannels(args)
		if slices.ContainsFunc(channels, func(channel []byte) bool { return !s.allowsChannel(channel, arePatterns) }) {
			return ChannelDenied
		}
	}
	return Allowed
}

func (s *selector) allowsKey(key []byte, access command.KeyAccess) bool {
	return slices.ContainsFunc(s.keyPatterns, func(p keyPattern) bool { return p.access&access == access && command.MatchGlob(p.pattern, key) })
}

// allowsChannel requires a subscribed pattern to equal an allowed one, because one glob may match another that covers more.
func (s *selector) allowsChannel(name []byte, isPattern bool) bool {
	return s.allowsEveryChannel || slices.ContainsFunc(s.channelPatterns, func(allowed []byte) bool {
		if isPattern {
			return bytes.Equal(allowed, name)
		}
		return command.MatchGlob(allowed, name)
	})
}

// AllowsReadingKey ignores the rules for commands.
func (r *Rules) AllowsReadingKey(key []byte) bool {
	return slices.ContainsFunc(r.selectors, func(s selector) bool { return s.allowsKey(key, command.ReadAccess) })
}

// AllowsReadingEveryKey ignores the rules for commands.
func (r *Rules) AllowsReadingEveryKey() bool {
	return slices.ContainsFunc(r.selectors, func(s selector) bool { return s.everyKeyAccess&command.ReadAccess != 0 })
}
