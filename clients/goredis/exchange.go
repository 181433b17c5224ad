package goredis

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

// outcome is what an error says about one attempt. A higher value overrides a lower one in a batch.
type outcome uint8

const (
	// outcomeFinal is a reply that holds for all attempts.
	outcomeFinal outcome = iota
	// outcomeRefused and outcomeUnsent have not executed this attempt.
	outcomeRefused
	outcomeUnsent
	// outcomeUnusable is the error of a Tx or Conn whose connection has failed. It never connects again.
	outcomeUnusable
	outcomeUnknown
)

var refusalPattern = regexp.MustCompile(
	`^(EXECABORT Transaction rolled back because command \d+ \S+ failed: )?(UNAVAILABLE|OOM|CLUSTERDOWN|NOAUTH|WRONGPASS|NOPERM)\b`)

// isUnknownCommand recognizes the reply of a server that lacks REQUEST.
func isUnknownCommand(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), "ERR unknown command 'request'")
}

func classifyError(err error) outcome {
	if err == nil || errors.Is(err, redis.Nil) {
		return outcomeFinal
	}
	text := err.Error()
	_, isNetworkError := errors.AsType[net.Error](err)
	_, isReply := errors.AsType[redis.Error](err)
	switch opError, isOpError := errors.AsType[*net.OpError](err); {
	case strings.HasPrefix(text, "redis: Conn is in a bad state"):
		return outcomeUnusable
	case isOpError && opError.Op == "dial", errors.Is(err, redis.ErrPoolTimeout), errors.Is(err, redis.ErrPoolExhausted),
		strings.HasPrefix(text, "ERR max number of clients"):
		return outcomeUnsent
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded), errors.Is(err, redis.ErrClosed):
		return outcomeRefused // Such an error ends the retries. It is returned as it is, and callers treat it as a timeout.
	case isNetworkError, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF),
		strings.HasPrefix(text, "UNKNOWNOUTCOME ") && !strings.HasPrefix(text, "UNKNOWNOUTCOME the result is lost"):
		return outcomeUnknown
	case !isReply, refusalPattern.MatchString(text), isUnknownCommand(err):
		return outcomeRefused // An error of the client, such as that of a TLS handshake, says nothing about earlier attempts.
	default:
		return outcomeFinal
	}
}

// exchange repeats a command, pipeline or transaction, with the same identities, until each command has a final reply.
type exchange struct {
	*hook
	kind      batchKind
	send      redis.ProcessPipelineHook
	pending   []redis.Cmder
	lastError error
	// retryDeadline is set by the first attempt with an unknown outcome.
	retryDeadline time.Time
}

// runAttempts leaves the results in the commands.
func (e *exchange) runAttempts(ctx context.Context) {
	for attemptIndex := 0; ; attemptIndex++ {
		e.lastError = e.send(ctx, e.pending)
		worst := classifyError(e.lastError)
		for _, cmd := range e.pending {
			worst = max(worst, classifyError(cmd.Err()))
			if isUnknownCommand(cmd.Err()) {
				e.lastError = fmt.Errorf("%w: the slotkv client package needs routers and nodes of slotkv 0.7.0 or later", cmd.Err())
				cmd.SetErr(e.lastError)
			}
		}
		if worst == outcomeUnknown && e.retryDeadline.IsZero() {
			e.retryDeadline = time.Now().Add(e.timeout)
		}
		isInDoubt := !e.retryDeadline.IsZero()
		if worst == outcomeFinal || !isInDoubt && (worst != outcomeUnsent || attemptIndex >= e.client.Options().MaxRetries) {
			return
		}
		if e.kind == independentCommands {
			e.pending = slices.DeleteFunc(e.pending, func(cmd redis.Cmder) bool { return classifyError(cmd.Err()) == outcomeFinal })
		}
		if len(e.pending) == 0 {
			return
		} else if isInDoubt && (e.kind == manualTransaction || time.Now().After(e.retryDeadline) || errors.Is(e.lastError, redis.ErrClosed)) ||
			!waitForRetry(ctx, attemptIndex) {
			if isInDoubt {
				e.reportUnknownOutcome(ctx)
			}
			return
		}
		for _, cmd := range e.pending {
			cmd.SetErr(nil)
		}
		if worst == outcomeUnusable {
			defer e.switchToResolver().Close() // The new client has no Tx, so this happens once.
		}
	}
}

func waitForRetry(ctx context.Context, attemptIndex int) (mayRetry bool) {
	delay := min(minRetryDelay<<min(attemptIndex, 8), maxRetryDelay)
	select {
	case <-ctx.Done():
	case <-time.After(delay/2 + rand.N(delay/2)):
	}
	return ctx.Err() == nil
}

// switchToResolver asks for the outcome on another connection, which lacks the watches of the failed one and so must not execute
// anything. It belongs to a new client, because the failed connections of all Watch calls may fill the pool.
func (e *exchange) switchToResolver() *redis.Client {
	options := *e.client.Options()
	options.MinIdleConns, options.PoolSize, options.PushNotificationProcessor = 0, 1, nil
	resolver := redis.NewClient(&options)
	newPipeline := resolver.Pipeline
	if e.kind == transaction {
		newPipeline, e.pending = resolver.TxPipeline, e.pending[1:len(e.pending)-1]
	}
	for _, cmd := range e.pending {
		if identified, isIdentified := cmd.(*identifiedCommand); isIdentified {
			identified.args[modeIndex] = "resolve"
		}
	}
	e.send = func(ctx context.Context, cmds []redis.Cmder) error {
		pipeline := newPipeline()
		_ = pipeline.BatchProcess(ctx, cmds...) // It only queues them.
		_, err := pipeline.Exec(ctx)
		return err
	}
	return resolver
}

// reportUnknownOutcome quotes the last error without wrapping it, because it may claim that nothing was executed.
func (e *exchange) reportUnknownOutcome(ctx context.Context) {
	e.lastError = fmt.Errorf("%w; the last attempt failed with %q", ErrUnknownOutcome, fmt.Sprint(e.lastError))
	if ctx.Err() != nil {
		e.lastError = fmt.Errorf("%w: %w", e.lastError, ctx.Err())
	}
	for _, cmd := range e.pending {
		cmd.SetErr(e.lastError)
	}
}
