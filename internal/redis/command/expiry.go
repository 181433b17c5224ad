package command

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// The integer replies of the TTL family for a missing key or field, and for one
// that does not expire.
const (
	replyMissing  = -2
	replyNoExpiry = -1
)

func init() {
	for _, variant := range []struct {
		setterName, getterName string
		unit                   timeUnit
	}{
		{"expire", "ttl", relativeSeconds},
		{"pexpire", "pttl", relativeMillis},
		{"expireat", "expiretime", absoluteSeconds},
		{"pexpireat", "pexpiretime", absoluteMillis},
	} {
		RegisterGroup("generic",
			&Command{Name: variant.setterName, Arity: -3, Flags: Write | Fast | FreesSpace, Keys: FirstKey, Complexity: "O(1)",
				Handler: newExpireHandler(variant.unit, variant.setterName)},
			&Command{Name: variant.getterName, Arity: 2, Flags: ReadOnly | Fast, Keys: FirstKey, Complexity: "O(1)",
				Handler: newTTLHandler(variant.unit)},
		)
		registerFieldExpiryCommands("h"+variant.setterName, "h"+variant.getterName, variant.unit)
	}
	RegisterGroup("generic", &Command{Name: "persist", Arity: 2, Flags: Write | Fast, Keys: FirstKey, Handler: runPersist, Complexity: "O(1)"})
}

// expiryCondition holds the NX, XX, GT and LT options of the EXPIRE family.
type expiryCondition struct{ ifNone, ifAny, ifGreater, ifLess bool }

func parseExpiryCondition(args [][]byte) (condition expiryCondition, err error) {
	for _, option := range args {
		switch {
		case IsKeyword(option, "nx"):
			condition.ifNone = true
		case IsKeyword(option, "xx"):
			condition.ifAny = true
		case IsKeyword(option, "gt"):
			condition.ifGreater = true
		case IsKeyword(option, "lt"):
			condition.ifLess = true
		default:
			return condition, Errorf("ERR Unsupported option %.128s", option)
		}
	}
	if condition.ifNone && (condition.ifAny || condition.ifGreater || condition.ifLess) {
		return condition, Error("ERR NX and XX, GT or LT options at the same time are not compatible")
	}
	if condition.ifGreater && condition.ifLess {
		return condition, Error("ERR GT and LT options at the same time are not compatible")
	}
	return condition, nil
}

// allows treats a missing expiry (currentMillis 0) as infinitely late.
func (e expiryCondition) allows(currentMillis, newMillis int64) bool {
	if currentMillis == 0 {
		return !e.ifAny && !e.ifGreater
	}
	return !e.ifNone && (!e.ifGreater || newMillis > currentMillis) && (!e.ifLess || newMillis < currentMillis)
}

func newExpireHandler(unit timeUnit, name string) func(*Context) error {
	return func(c *Context) error {
		condition, err := parseExpiryCondition(c.Args[3:])
		if err != nil {
			return err
		}
		expireAtMillis, err := unit.parseExpiry(c, c.Args[2], math.MinInt64, name)
		if err != nil {
			return err
		}
		record := c.Lookup(c.Args[1])
		condition.ifGreater = condition.ifGreater || record.HasDeadline()
		isAllowed := record.Exists() && condition.allows(record.ExpireAtMillis, expireAtMillis)
		if c.WriteFlag(isAllowed); isAllowed && condition.ifGreater && record.Type == keyspace.TypeOnceToken {
			// GT must not shorten a token, so a slow commit still extends it.
			record.ExpireAtMillis = expireAtMillis
			c.SaveWithoutWakeup(&record)
		} else if isAllowed {
			c.setExpiry(&record, expireAtMillis)
		}
		return nil
	}
}

// setExpiry changes the expiry of an existing key; 0 removes the expiry.
func (c *Context) setExpiry(record *keyspace.Record, expireAtMillis int64) {
	if c.hasPassed(expireAtMillis) {
		c.Delete(record)
	} else if record.ExpireAtMillis != expireAtMillis {
		c.SetExplicitExpiry(record, expireAtMillis)
		c.SaveWithoutWakeup(record)
	}
}

// restartTTL makes a relative expiry count from the last part of a multi-entry write. It leaves 0 and a passed expiry unchanged.
func (c *Context) restartTTL(unit timeUnit, expireAtMillis int64) int64 {
	if unit.isAbsolute || expireAtMillis <= c.NowMillis {
		return expireAtMillis
	}
	expireAtMillis += min(c.PartDelayMillis, math.MaxInt64-expireAtMillis)
	c.RelativeExpiries.addExpiry(expireAtMillis)
	return expireAtMillis
}

// hasPassed reports whether a requested expiry deletes its target at once.
func (c *Context) hasPassed(expireAtMillis int64) bool {
	return expireAtMillis != 0 && expireAtMillis <= c.NowMillis
}

func newTTLHandler(unit timeUnit) func(*Context) error {
	return func(c *Context) error {
		record := c.Lookup(c.Args[1])
		if record.IsExtensible() {
			c.Host.RequireLeader()
			c.ExtendToken(&record)
		}
		c.writeExpiry(unit, record.Exists(), record.ExpireAtMillis)
		return nil
	}
}

func (c *Context) writeExpiry(unit timeUnit, exists bool, expireAtMillis int64) {
	switch {
	case !exists:
		c.Reply.WriteInt(replyMissing)
	case expireAtMillis == 0:
		c.Reply.WriteInt(replyNoExpiry)
	default:
		if !unit.isAbsolute {
			expireAtMillis -= c.Host.GetLeaderMillis(c)
		}
		c.Reply.WriteInt(int64((uint64(expireAtMillis) + uint64(unit.millisPerUnit/2)) / uint64(unit.millisPerUnit)))
	}
}

func runPersist(c *Context) error {
	record := c.Lookup(c.Args[1])
	c.WriteFlag(record.ExpireAtMillis != 0)
	c.setExpiry(&record, 0)
	return nil
}
