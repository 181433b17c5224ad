// Package goredis makes each write of a go-redis client apply at most once on slotkv, and finds its outcome after a router's failure:
//
//	client := goredis.Protect(redis.NewClient(&redis.Options{Addr: router}))
package goredis

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

// DefaultTimeout is the timeout of Protect.
const DefaultTimeout = time.Minute

// maxTimeout is below the server's limit of an hour, which leaves room for the difference of the clocks.
const maxTimeout = 50 * time.Minute

// ErrUnknownOutcome is part of the error of a write that may have been executed, and whose retries have ended without an answer.
var ErrUnknownOutcome = errors.New("UNKNOWNOUTCOME the write may or may not have been executed")

// Protect adds a hook to client, and returns client. A write must start before the deadline of its context, and within DefaultTimeout.
func Protect(client *redis.Client) *redis.Client { return ProtectWithTimeout(client, DefaultTimeout) }

// ProtectWithTimeout is Protect with another timeout, which must be positive and at most 50 minutes.
func ProtectWithTimeout(client *redis.Client, timeout time.Duration) *redis.Client {
	if timeout <= 0 || timeout > maxTimeout {
		panic("goredis: timeout is " + timeout.String() + ", expected a positive duration of at most " + maxTimeout.String())
	}
	client.AddHook(&hook{client: client, timeout: timeout})
	return client
}

// identifiedCommand sends a write inside REQUEST, and reads the reply into the application's command.
type identifiedCommand struct {
	redis.Cmder
	args []any
}

const modeIndex = 3

// Args implements redis.Cmder.
func (c *identifiedCommand) Args() []any { return c.args }

// NoRetry implements redis.Cmder. The hook retries instead, because a refusal says nothing about an attempt that it has not seen.
func (*identifiedCommand) NoRetry() bool { return true }

func needsIdentity(cmd redis.Cmder) bool {
	_, isIdentified := cmd.(*identifiedCommand)
	return !isIdentified && writeCommands[cmd.Name()]
}

func addIdentity(cmd redis.Cmder, deadline time.Time) *identifiedCommand {
	var identity [12]byte
	_, _ = rand.Read(identity[:]) // It never fails.
	prefix := [...]any{"request", base64.RawURLEncoding.EncodeToString(identity[:]), deadline.UnixMilli(), "run"}
	return &identifiedCommand{cmd, slices.Concat(prefix[:], cmd.Args())}
}

type hook struct {
	client  *redis.Client
	timeout time.Duration
}

func (h *hook) computeDeadline(ctx context.Context) time.Time {
	deadline := time.Now().Add(h.timeout)
	if callerDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callerDeadline.Before(deadline) {
		return callerDeadline
	}
	return deadline
}

// DialHook implements redis.Hook.
func (*hook) DialHook(next redis.DialHook) redis.DialHook { return next }

// ProcessHook implements redis.Hook.
func (h *hook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	send := func(ctx context.Context, cmds []redis.Cmder) error {
		err := next(ctx, cmds[0])
		cmds[0].SetErr(err)
		return err
	}
	return func(ctx context.Context, cmd redis.Cmder) error {
		if !needsIdentity(cmd) {
			return next(ctx, cmd)
		}
		e := exchange{hook: h, send: send, pending: []redis.Cmder{addIdentity(cmd, h.computeDeadline(ctx))}}
		e.runAttempts(ctx)
		return cmd.Err()
	}
}

// ProcessPipelineHook implements redis.Hook.
func (h *hook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		if !slices.ContainsFunc(cmds, needsIdentity) {
			return next(ctx, cmds)
		}
		e, deadline := exchange{hook: h, send: next, pending: slices.Clone(cmds), kind: classifyBatch(cmds)}, h.computeDeadline(ctx)
		for index, cmd := range cmds {
			if needsIdentity(cmd) {
				e.pending[index] = addIdentity(cmd, deadline)
			}
		}
		e.runAttempts(ctx)
		for _, cmd := range cmds {
			if e.kind == transaction && e.lastError != nil {
				return e.lastError // It is EXECABORT where a command has its own error.
			} else if err := cmd.Err(); err != nil {
				return err
			}
		}
		return nil
	}
}

type batchKind uint8

const (
	// independentCommands are repeated separately.
	independentCommands batchKind = iota
	// transaction is the batch of TxPipeline.
	transaction
	// manualTransaction is a Pipeline with a MULTI or WATCH of the application's own. It is never repeated.
	manualTransaction
)

func classifyBatch(cmds []redis.Cmder) batchKind {
	if _, isStatus := cmds[0].(*redis.StatusCmd); isStatus && cmds[0].Name() == "multi" && cmds[len(cmds)-1].Name() == "exec" {
		return transaction
	} else if slices.ContainsFunc(cmds, func(cmd redis.Cmder) bool { return cmd.Name() == "multi" || cmd.Name() == "watch" }) {
		return manualTransaction
	}
	return independentCommands
}
