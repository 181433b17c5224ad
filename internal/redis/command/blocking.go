package command

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// BlockedError means that a blocking command found nothing. The caller runs the
// command again after one of Keys changes, or replies with a null array after Timeout.
type BlockedError struct {
	Keys    [][]byte      // aliases the command's arguments
	Type    keyspace.Type // the type that the command pops from
	Timeout time.Duration // 0 means no limit
}

func (*BlockedError) Error() string { return "ERR command would block" }

// HasKeyOfType reports whether one of e.Keys holds e.Type in the transaction of c.
func (e *BlockedError) HasKeyOfType(c *Context) bool {
	return slices.ContainsFunc(e.Keys, func(key []byte) bool { return c.LookupWithoutPayload(key).Type == e.Type })
}

// blockOnKeys ends a blocking command that found no value of valueType in keys.
func (c *Context) blockOnKeys(valueType keyspace.Type, keys [][]byte, timeout time.Duration) error {
	if c.IsNested {
		c.Reply.WriteNullArray()
		return nil
	}
	return &BlockedError{Keys: keys, Type: valueType, Timeout: timeout}
}
