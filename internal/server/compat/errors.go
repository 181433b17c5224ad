package compat

import (
	"strings"

	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// maxExecErrorBytes fits the 255 bytes into which phpredis reads the first line of the reply to a pipelined EXEC.
const maxExecErrorBytes = 250

// FormatError returns the error reply to a command with a key outside a transaction.
func (p Profile) FormatError(err outcome.Error) string {
	isRefusal := err.Kind == outcome.NotExecuted && !err.IsRedirect() && err.Cause != outcome.OutOfSequence
	if p.Has(ReadsErrorsAsFalse) && (isRefusal || err.Kind == outcome.Unknown && p.Has(NeverResendsAfterClusterDown)) {
		return resp.PHPRedisRefusalPrefix + err.FormatReply()
	}
	return err.FormatReply()
}

// FormatSubscriptionError returns the error reply to SSUBSCRIBE.
func (p Profile) FormatSubscriptionError(err outcome.Error) string {
	if p.Has(ResubscribesAfterClusterDown) && err.Kind == outcome.NotExecuted && !err.IsRedirect() {
		return "CLUSTERDOWN " + err.FormatReply()
	}
	return err.FormatReply()
}

// Transaction describes the commands from MULTI to EXEC.
type Transaction struct {
	// IsPipelined is set if further input had arrived behind one of them.
	IsPipelined bool
}

// AdaptToTransaction returns the profile for the reply to the EXEC of transaction.
func (p Profile) AdaptToTransaction(transaction Transaction) Profile {
	if transaction.IsPipelined && !p.Has(ReconnectsAfterExecError) {
		// A disconnect would fail the later commands of an unnamed client such as redigo.
		p.behaviors &^= ExpectsExecArray
	}
	return p
}

// NeedsDisconnectAsReply reports whether an EXEC that ends with err gets no reply, nor does any later command. phpredis 6 returns
// false for a single error, as for a conflict of WATCH, so the application would repeat a transaction that may have committed.
func (p Profile) NeedsDisconnectAsReply(err outcome.Error, queuedCount int) bool {
	return err.Kind == outcome.Unknown && queuedCount > 0 && p.Has(ExpectsExecArray)
}

// WriteExecError answers an EXEC that follows queuedCount replies QUEUED. If mustClose is true, the caller must close
// the connection after the reply, because the client would wait for further ones until its read timeout.
//
// The reply is never an array of errors, which the cluster object of phpredis reports as a commit.
func (p Profile) WriteExecError(output *resp.Writer, err outcome.Error, queuedCount int) (mustClose bool) {
	if p.NeedsDisconnectAsReply(err, queuedCount) {
		return true
	}
	text := err.FormatReply()
	if p.Has(ReadsShortExecError) {
		text = strings.ToValidUTF8(text[:min(len(text), maxExecErrorBytes)], "")
	}
	output.WriteError(text)
	return p.ClosesAfterExecError(queuedCount)
}

// ClosesAfterExecError reports whether an error of an EXEC that follows queuedCount replies QUEUED ends the connection.
func (p Profile) ClosesAfterExecError(queuedCount int) bool {
	return p.Has(ExpectsExecArray) && queuedCount > 0
}
