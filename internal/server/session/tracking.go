package session

import (
	"github.com/slotkv/slotkv/internal/redis/command"
)

// TrackingMode selects the reads that CLIENT TRACKING covers.
type TrackingMode uint8

// The modes without an option, with OPTIN and with OPTOUT.
const (
	TrackAll TrackingMode = iota
	TrackOptIn
	TrackOptOut
)

// ErrTrackingModeChange answers CLIENT TRACKING ON with another mode than the current one.
const ErrTrackingModeChange = command.Error(
	"ERR You can't switch OPTIN/OPTOUT mode before disabling tracking for this client, and then re-enabling it with a different mode.")

// ParseTrackingMode parses the options of CLIENT TRACKING.
func ParseTrackingMode(options [][]byte) (TrackingMode, error) {
	mode := TrackAll
	for _, option := range options {
		previousMode := mode
		switch {
		case command.IsKeyword(option, "optin"):
			mode = TrackOptIn
		case command.IsKeyword(option, "optout"):
			mode = TrackOptOut
		case IsAnyKeyword(option, "bcast", "prefix", "redirect", "noloop"):
			return 0, command.Errorf("ERR CLIENT TRACKING option %s is not supported", option)
		default:
			return 0, command.ErrSyntax
		}
		if previousMode != TrackAll && previousMode != mode {
			return 0, command.Error("ERR You can't use both OPTIN and OPTOUT")
		}
	}
	return mode, nil
}

// CheckCaching validates a CLIENT CACHING command. A connection without tracking has the mode TrackAll.
func (m TrackingMode) CheckCaching(args [][]byte) error {
	isYes := command.IsKeyword(args[2], "yes")
	switch {
	case m == TrackAll:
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
