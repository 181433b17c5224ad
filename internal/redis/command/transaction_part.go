package command

import (
	"bytes"
	"slices"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const errMalformedTemplate = Error("ERR Protocol error: the reply of the other parts does not match the commands")

// WholeTransaction is what the part with the ONCE token knows of the other parts of its transaction across slots.
type WholeTransaction struct {
	Fingerprint []byte
	// ReplyTemplate is the reply to store, whose elements at CommandIndexes stand for those of this part. It is
	// empty if the effects of the part will be discarded.
	ReplyTemplate  []byte
	CommandIndexes []int
	// PreparedKeys are the keys that another part will write in the same slot.
	PreparedKeys [][]byte
}

// RunPart is RunTransaction for one slot of a transaction across slots. It delivers no message, and passes
// the commands that would to deferPublication, with the index of the queued command that has run them.
func (c *Context) RunPart(t *Transaction, deferPublication func(commandIndex int, args [][]byte)) error {
	c.deferPublication = func(args [][]byte) { deferPublication(t.runningIndex, args) }
	defer func() { c.deferPublication = nil }()
	return c.RunTransaction(t)
}

// ComputeFingerprint returns what the ONCE token at tokenKey, which is the first command of t, stores of the other commands.
func (t *Transaction) ComputeFingerprint(tokenKey []byte) ([]byte, error) {
	fingerprint, err := computeTransactionFingerprint(t, tokenKey)
	return fingerprint[:], err
}

// adoptToken makes request cover the whole transaction.
func (w *WholeTransaction) adoptToken(request *onceRequest) error {
	copy(request.fingerprint[:], w.Fingerprint)
	if slices.ContainsFunc(w.PreparedKeys, func(key []byte) bool { return bytes.Equal(key, request.tokenKey) }) {
		return errTokenKeyInUse
	}
	return nil
}

// composeReply returns the reply to store. w is nil for a transaction in one slot.
func (w *WholeTransaction) composeReply(ownReply []byte) ([]byte, error) {
	if w == nil || len(w.ReplyTemplate) == 0 {
		return ownReply, nil
	}
	elements, isTemplateValid := splitArray(w.ReplyTemplate)
	ownElements, _ := splitArray(ownReply)
	isOutOfRange := func(index int) bool { return index < 0 || index >= len(elements) }
	if !isTemplateValid || len(ownElements) != len(w.CommandIndexes) || slices.ContainsFunc(w.CommandIndexes, isOutOfRange) {
		return nil, errMalformedTemplate
	}
	for ownIndex, index := range w.CommandIndexes {
		elements[index] = ownElements[ownIndex]
	}
	var composed resp.Writer
	composed.WriteArrayHeader(len(elements))
	for _, element := range elements {
		composed.WriteRaw(element)
	}
	return composed.Bytes(), nil
}

// splitArray returns the encoded elements of an array.
func splitArray(encoded []byte) (elements [][]byte, isValid bool) {
	header, offset, err := resp.ParseToken(encoded)
	for err == nil && offset < len(encoded) {
		var length int
		length, err = resp.MeasureValue(encoded[offset:])
		elements, offset = append(elements, encoded[offset:offset+length]), offset+length
	}
	return elements, err == nil && header.Kind == resp.KindArray && header.CountChildren() == len(elements)
}

// PreparePart extends that of keyspace.Transaction by the stored tokens.
func (c *Context) PreparePart(id keyspace.TransactionID, part *keyspace.PreparedPart) {
	for _, stored := range c.storedTokens {
		part.Tokens = append(part.Tokens, keyspace.PreparedToken{Key: stored.key, StartMillis: stored.startMillis, ExpireAtMillis: stored.expireAtMillis})
	}
	c.storedTokens = nil
	c.Transaction.PreparePart(id, part)
}

// CommitPreparedPart extends that of keyspace.Transaction by the stored tokens.
func (c *Context) CommitPreparedPart(id keyspace.TransactionID) error {
	tokens, err := c.Transaction.CommitPreparedPart(id)
	for _, token := range tokens {
		c.storedTokens = append(c.storedTokens, storedToken{token.Key, token.ExpireAtMillis, token.StartMillis})
	}
	return err
}
