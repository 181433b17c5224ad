package compat

import (
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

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

// WriteExecError answers an EXEC that follows queuedCount replies QUEUED. If mustClose is true, the caller must close
// the connection after the reply, because the client would wait for further ones until its read timeout.
//
// Only a Failed transaction can get an array with the error for each command, which Valkey sends for a runtime error too.
// The cluster object of phpredis reads that array as missing keys, but throws after a single error.
func (p Profile) WriteExecError(output *resp.Writer, err outcome.Error, queuedCount int) (mustClose bool) {
	expectsArray := p.Has(ExpectsExecArray) && queuedCount > 0
	if !expectsArray || err.Kind != outcome.Failed {
		output.WriteError(err.FormatReply())
		return expectsArray
	}
	output.WriteArrayHeader(queuedCount)
	output.WriteError(err.FormatReply())
	// A script's error can be large. phpredis keeps only the last error of the array.
	const maxRepeatedBytes = 256
	for range queuedCount - 1 {
		output.WriteError(err.Detail[:min(len(err.Detail), maxRepeatedBytes)])
	}
	return false
}
