// Package compat holds what is known about the client libraries: each has a Profile, which is a set of named behaviors.
// Other packages ask for a behavior and never for a library's name. docs/design/clients.md lists the replies that depend on them.
package compat

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Behavior is a property of a client library that a server must allow for.
type Behavior uint32

// The behaviors are grouped: errors, transactions, WATCH, redirects, subscriptions, and the end of a connection.
const (
	// ReadsErrorsAsFalse returns false, like for a missing key, after any error that does not start with CLUSTERDOWN.
	ReadsErrorsAsFalse Behavior = 1 << iota
	// NeverResendsAfterClusterDown makes that prefix safe for an unknown outcome too.
	NeverResendsAfterClusterDown
	// ExpectsExecArray reads one reply for each queued command after EXEC, even if the reply is a single error.
	ExpectsExecArray
	// ReadsShortExecError takes the rest of a long error for the reply to its next command.
	ReadsShortExecError
	// ReconnectsAfterExecError lets a server end that wait by a disconnect even after the errors that Valkey gives to EXEC too.
	ReconnectsAfterExecError

	// ResendsWholeTransaction does so if any of the queued commands is redirected.
	ResendsWholeTransaction
	// SendsScriptOnce uses EVALSHA after the first EVAL on a connection, and does not notice NOSCRIPT inside a transaction.
	SendsScriptOnce

	// OmitsUnwatchAfterError reuses a connection without UNWATCH after its first WATCH has failed.
	OmitsUnwatchAfterError
	// DropsWatchAfterAnyRedirect reads the slot map after MOVED on any of its connections, and then sends EXEC to the new owner.
	DropsWatchAfterAnyRedirect
	// SkipsWatchCallbackAfterRedirect reports success if the last attempt at WATCH gets MOVED.
	SkipsWatchCallbackAfterRedirect

	// SendsWritesToFollowers routes a pipeline by its first command, and resends the redirected commands in any order.
	SendsWritesToFollowers
	// RetriesOnRandomNodes sends each command of a pipeline to another node if a redirect names a dead one.
	RetriesOnRandomNodes
	// FollowsMovedWithoutLimit never leaves a loop of MOVED.
	FollowsMovedWithoutLimit
	// RetriesReadOnNextFollower ignores the node that the redirect of a read names.
	RetriesReadOnNextFollower

	// IgnoresSubscriptionRedirect keeps sending SSUBSCRIBE to the node in its slot map.
	IgnoresSubscriptionRedirect
	// ResubscribesOnlyOnNewConnection ignores a sunsubscribe push.
	ResubscribesOnlyOnNewConnection
	// ResubscribesOnlyAfterRedirect repeats a refused SSUBSCRIBE only after MOVED, at once and 16 times.
	ResubscribesOnlyAfterRedirect
	// ResubscribesAfterClusterDown repeats a refused SSUBSCRIBE after CLUSTERDOWN, but not after UNAVAILABLE.
	ResubscribesAfterClusterDown
	// ReadsMapOnceAfterUnsubscribe does so for each sunsubscribe push, perhaps from a node whose map lags.
	ReadsMapOnceAfterUnsubscribe

	// DropsRepliesAfterFailedWrite resends the commands whose replies it has not read if the server resets the connection.
	DropsRepliesAfterFailedWrite
	// HangsAfterSimultaneousClose never rejects the unanswered commands of a connection that both sides close at once.
	HangsAfterSimultaneousClose
	// HasPipelineTimeout has one timeout for all replies to a pipeline, 5 s by default, and resends the pipeline after it.
	HasPipelineTimeout
	// ResendsAfterWriteTimeout resends a whole pipeline if the server does not read it for 5 s.
	ResendsAfterWriteTimeout
	// SharesConnection puts the commands of independent callers on one connection, so each waits for the replies of the others.
	SharesConnection
)

const (
	execBehaviors = ExpectsExecArray | ReadsShortExecError
	// unnamedBehaviors are the behaviors of phpredis whose replies mislead no other library.
	unnamedBehaviors = ReadsErrorsAsFalse | execBehaviors | DropsWatchAfterAnyRedirect
)

// behaviorsByLibrary is indexed by LIB-NAME.
var behaviorsByLibrary = map[string]Behavior{
	"go-redis": SkipsWatchCallbackAfterRedirect | IgnoresSubscriptionRedirect | ResubscribesOnlyOnNewConnection | HasPipelineTimeout |
		OmitsUnwatchAfterError,
	"ioredis": SendsScriptOnce | DropsWatchAfterAnyRedirect | SendsWritesToFollowers | RetriesOnRandomNodes |
		ResubscribesAfterClusterDown | ReadsMapOnceAfterUnsubscribe | DropsRepliesAfterFailedWrite | SharesConnection,
	"Glide":      SharesConnection,
	"Lettuce":    SharesConnection,
	"SE.Redis":   SharesConnection,
	"node-redis": RetriesReadOnNextFollower | ResubscribesOnlyAfterRedirect | HangsAfterSimultaneousClose | SharesConnection,
	"phpredis":   unnamedBehaviors | NeverResendsAfterClusterDown | ReconnectsAfterExecError,
	"redis-py":   OmitsUnwatchAfterError | ResendsAfterWriteTimeout,
	"rueidis":    ResendsWholeTransaction | FollowsMovedWithoutLimit | SharesConnection,
	"valkey":     ResendsWholeTransaction | FollowsMovedWithoutLimit | SharesConnection,
}

// Handshake is what a connection without a library name has sent so far.
type Handshake struct {
	HasSentHello bool
	// HasPipelined is set once input has followed an unanswered command other than AUTH, which phpredis sends together with ECHO.
	HasPipelined bool
}

// ObserveCommand clears HasPipelined at the ECHO with which phpredis takes a connection from its pool, because both of its
// classes share that pool. It reports whether h has changed.
func (h *Handshake) ObserveCommand(name string, args [][]byte) (hasChanged bool) {
	if !h.HasPipelined || name != "echo" || !bytes.HasPrefix(args[1], []byte("phpredis:")) {
		return false
	}
	h.HasPipelined = false
	return true
}

// Profile is the set of behaviors of one connection. The zero value has none.
type Profile struct{ behaviors Behavior }

// DetectProfile returns the profile of libraryName, which is LIB-NAME or the library of the connection's user.
// A connection without one may be phpredis, which sends neither HELLO nor its name, and no pipeline to a cluster.
func DetectProfile(libraryName string, handshake Handshake) Profile {
	switch {
	case strings.HasPrefix(libraryName, "redis-py"):
		return Profile{behaviorsByLibrary["redis-py"]}
	case strings.HasPrefix(libraryName, "Glide"): // Its suffix names the language.
		return Profile{behaviorsByLibrary["Glide"]}
	case libraryName != "":
		// Frameworks add a suffix in parentheses.
		name, _, _ := strings.Cut(libraryName, "(")
		return Profile{behaviorsByLibrary[name]}
	case handshake.HasSentHello:
		return Profile{}
	case handshake.HasPipelined:
		// Only the plain Redis class of phpredis has pipelines. AdaptToTransaction decides for each transaction.
		return Profile{execBehaviors}
	default:
		return Profile{unnamedBehaviors}
	}
}

// Has reports whether the client may have behavior.
func (p Profile) Has(behavior Behavior) bool { return p.behaviors&behavior != 0 }

// GetPipelineTimeout returns the default timeout of HasPipelineTimeout for a LIB-VER, or 0. That of go-redis was 3 s before 9.22.
func (p Profile) GetPipelineTimeout(version string) time.Duration {
	if !p.Has(HasPipelineTimeout) {
		return 0
	}
	minorText, _, _ := strings.Cut(strings.TrimPrefix(version, "9."), ".")
	if minor, err := strconv.Atoi(minorText); err != nil || strings.HasPrefix(version, "9.") && minor < 22 {
		return 3 * time.Second
	}
	return 5 * time.Second
}

// ListLibraries returns the names that have a profile, sorted.
func ListLibraries() []string { return slices.Sorted(maps.Keys(behaviorsByLibrary)) }
