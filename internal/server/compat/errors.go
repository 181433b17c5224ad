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

// AdaptToTransaction returns the profile for the reply to one EXEC.
func (p Profile) AdaptToTransaction(hasMSet bool) Profile {
	if hasMSet && p.Has(ExpectsExecArray) {
		p.behaviors |= ExitsAfterErrorArray
	}
	return p
}

// WriteExecError answers an EXEC that follows queuedCount replies QUEUED. If mustClose is true, the caller must close
// the connection after the reply, because the client would wait for further ones until its read timeout.
//
// Only a Failed transaction can get an array with the error for each command, which Valkey sends for a runtime error too.
// The cluster object of phpredis reads that array as missing keys, but throws after a single error.
func (p Profile) WriteExecError(output *resp.Writer, err outcome.Error, queuedCount int) (mustClose bool) {
	text := err.FormatReply()
	if !p.Has(ExpectsExecArray) || queuedCount == 0 {
		output.WriteError(text)
		return false
	}
	// phpredis reads a line into a buffer of 4 KiB, and takes the rest for the next reply. It keeps only the last error of an array.
	const maxErrorBytes, maxRepeatedBytes = 4000, 256
	text = text[:min(len(text), maxErrorBytes)]
	if err.Kind != outcome.Failed || p.Has(ExitsAfterErrorArray) {
		output.WriteError(text)
		return true
	}
	output.WriteArrayHeader(queuedCount)
	output.WriteError(text)
	for range queuedCount - 1 {
		output.WriteError(text[:min(len(text), maxRepeatedBytes)])
	}
	return false
}
