package session

import (
	"github.com/slotkv/slotkv/internal/redis/command"
)

// TrackingMode selects the reads that CLIENT TRACKING covers.
type TrackingMode uint8

// The modes without an option, with OPTIN, with OPTOUT and with BCAST.
const (
	TrackAll TrackingMode = iota
	TrackOptIn
	TrackOptOut
	// TrackBroadcast covers no read, and all keys with a prefix.
	TrackBroadcast
)

// These bound the prefixes of one command, and their number also those of a connection.
const (
	MaxPrefixCount = 256
	maxPrefixBytes = 1 << 10
)

// ErrPrefixLimit answers CLIENT TRACKING beyond those limits.
var ErrPrefixLimit = command.Errorf("ERR CLIENT TRACKING accepts at most %d prefixes of %d bytes", MaxPrefixCount, maxPrefixBytes)

// TrackingOptions are those of CLIENT TRACKING.
type TrackingOptions struct {
	Mode     TrackingMode
	IsNoLoop bool
	// Prefixes is not empty in TrackBroadcast.
	Prefixes []string
}

// CheckChange fails if CLIENT TRACKING ON with mode next would replace m.
func (m TrackingMode) CheckChange(next TrackingMode) error {
	name := "OPTIN/OPTOUT mode"
	if m == next {
		return nil
	} else if m == TrackBroadcast || next == TrackBroadcast {
		name = "BCAST mode on/off"
	}
	return command.Errorf("ERR You can't switch %s before disabling tracking for this client, and then re-enabling it with a different mode.", name)
}

// ParseTrackingOptions parses the arguments after ON or OFF.
func ParseTrackingOptions(args [][]byte) (options TrackingOptions, _ error) {
	modes := map[TrackingMode]bool{}
	for ; len(args) > 0; args = args[1:] {
		switch option := args[0]; {
		case command.IsKeyword(option, "optin"):
			options.Mode = TrackOptIn
		case command.IsKeyword(option, "optout"):
			options.Mode = TrackOptOut
		case command.IsKeyword(option, "bcast"):
			options.Mode = TrackBroadcast
		case command.IsKeyword(option, "noloop"):
			options.IsNoLoop = true
		case command.IsKeyword(option, "prefix") && len(args) > 1:
			if args = args[1:]; len(args[0]) > maxPrefixBytes || len(options.Prefixes) == MaxPrefixCount {
				return options, ErrPrefixLimit
			}
			options.Prefixes = append(options.Prefixes, string(args[0]))
		case command.IsKeyword(option, "redirect"):
			return options, command.Errorf("ERR CLIENT TRACKING option %s is not supported", option)
		default:
			return options, command.ErrSyntax
		}
		modes[options.Mode] = true
	}
	switch {
	case options.Prefixes != nil && !modes[TrackBroadcast]:
		return options, command.Error("ERR PREFIX option requires BCAST mode to be enabled")
	case modes[TrackBroadcast] && (modes[TrackOptIn] || modes[TrackOptOut]):
		return options, command.Error("ERR OPTIN and OPTOUT are not compatible with BCAST")
	case modes[TrackOptIn] && modes[TrackOptOut]:
		return options, command.Error("ERR You can't use both OPTIN and OPTOUT")
	case modes[TrackBroadcast] && options.Prefixes == nil:
		options.Prefixes = []string{""}
	}
	return options, nil
}

// CheckCaching validates a CLIENT CACHING command. A connection without tracking has the mode TrackAll.
func (m TrackingMode) CheckCaching(args [][]byte) error {
	isYes := command.IsKeyword(args[2], "yes")
	switch {
	case m == TrackAll, m == TrackBroadcast:
		return command.Error("ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled")
	case !isYes && !command.IsKeyword(args[2], "no"):
		return command.ErrSyntax
	case isYes && m != TrackOptIn:
		return command.Error("ERR CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode.")
	case !isYes && m != TrackOptOut:
		return command.Error("ERR CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode.")
	}
	return nil
}
