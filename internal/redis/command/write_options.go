package command

import (
	"math"

	"github.com/slotkv/slotkv/internal/redis/outcome"
)

// timeUnit says how a command expresses an expiry.
type timeUnit struct {
	millisPerUnit int64
	isAbsolute    bool
}

var (
	relativeSeconds = timeUnit{millisPerUnit: 1000}
	relativeMillis  = timeUnit{millisPerUnit: 1}
	absoluteSeconds = timeUnit{millisPerUnit: 1000, isAbsolute: true}
	absoluteMillis  = timeUnit{millisPerUnit: 1, isAbsolute: true}
)

// ErrClocksDisagree refuses a command whose effect depends on the present time while Context.IsTimeDisputed is set.
var ErrClocksDisagree = outcome.NewRefusal(outcome.ClocksDisagree)

// parseExpiry is parseTime for an expiry that the command may store.
func (u timeUnit) parseExpiry(c *Context, argument []byte, minimum int64, commandName string) (int64, error) {
	expireAtMillis, err := u.parseTime(c, argument, minimum, commandName)
	if err == nil && !u.isAbsolute {
		c.RelativeExpiries.addExpiry(expireAtMillis)
	}
	return expireAtMillis, err
}

// parseTime converts an argument of at least minimum to Unix milliseconds. It
// maps times before the epoch to 1, because 0 means no expiry.
func (u timeUnit) parseTime(c *Context, argument []byte, minimum int64, commandName string) (int64, error) {
	value, err := ParseInt(argument)
	if err != nil {
		return 0, err
	}
	nowMillis := c.NowMillis
	if u.isAbsolute {
		nowMillis = 0
	} else if c.IsTimeDisputed {
		return 0, ErrClocksDisagree
	}
	if value < max(minimum, math.MinInt64/u.millisPerUnit) || value > (math.MaxInt64-nowMillis)/u.millisPerUnit {
		return 0, Errorf("ERR invalid expire time in '%s' command", commandName)
	}
	return max(nowMillis+value*u.millisPerUnit, 1), nil
}

// optionFlags is a set of the options of SET and its relatives.
type optionFlags uint16

const (
	optionNX optionFlags = 1 << iota
	optionXX
	optionIfEqual
	optionFNX
	optionFXX
	optionGet
	optionKeepTTL
	optionPersist
	optionEX
	optionPX
	optionEXAT
	optionPXAT

	optionExpiry = optionEX | optionPX | optionEXAT | optionPXAT

	keyConditionOptions   = optionNX | optionXX | optionIfEqual
	fieldConditionOptions = optionFNX | optionFXX
	lifetimeOptions       = optionExpiry | optionKeepTTL | optionPersist
)

var writeOptionDefinitions = []struct {
	keyword string
	flag    optionFlags
	// exclusiveGroup holds the options of which only one may be given.
	exclusiveGroup optionFlags
	unit           timeUnit
}{
	{"ex", optionEX, lifetimeOptions, relativeSeconds},
	{"px", optionPX, lifetimeOptions, relativeMillis},
	{"nx", optionNX, keyConditionOptions, timeUnit{}},
	{"xx", optionXX, keyConditionOptions, timeUnit{}},
	{"get", optionGet, 0, timeUnit{}},
	{"exat", optionEXAT, lifetimeOptions, absoluteSeconds},
	{"pxat", optionPXAT, lifetimeOptions, absoluteMillis},
	{"keepttl", optionKeepTTL, lifetimeOptions, timeUnit{}},
	{"persist", optionPersist, lifetimeOptions, timeUnit{}},
	{"ifeq", optionIfEqual, keyConditionOptions, timeUnit{}},
	{"fnx", optionFNX, fieldConditionOptions, timeUnit{}},
	{"fxx", optionFXX, fieldConditionOptions, timeUnit{}},
}

type writeOptions struct {
	flags     optionFlags
	expiry    []byte
	unit      timeUnit
	comparand []byte
}

func parseWriteOptions(args [][]byte, allowed optionFlags) (options writeOptions, err error) {
	for len(args) > 0 {
		if args, err = options.parseNext(args, allowed); err != nil {
			break
		}
	}
	return options, err
}

func (o *writeOptions) parseNext(args [][]byte, allowed optionFlags) (rest [][]byte, err error) {
	for _, definition := range writeOptionDefinitions {
		if definition.flag&allowed == 0 || !IsKeyword(args[0], definition.keyword) {
			continue
		}
		takesValue := definition.flag&(optionExpiry|optionIfEqual) != 0
		if o.has(definition.exclusiveGroup&^definition.flag) || takesValue && len(args) < 2 {
			break
		}
		o.flags |= definition.flag
		if !takesValue {
			return args[1:], nil
		}
		if definition.flag == optionIfEqual {
			o.comparand = args[1]
		} else {
			o.expiry, o.unit = args[1], definition.unit
		}
		return args[2:], nil
	}
	return nil, ErrSyntax
}

func (o *writeOptions) has(flags optionFlags) bool { return o.flags&flags != 0 }

// allowsKey applies NX and XX.
func (o *writeOptions) allowsKey(exists bool) bool {
	return exists && !o.has(optionNX) || !exists && !o.has(optionXX)
}

// resolveExpiry returns the expiry that the options ask for, or 0 for none.
func (o *writeOptions) resolveExpiry(c *Context, currentMillis int64, commandName string) (int64, error) {
	switch {
	case o.has(optionExpiry):
		return o.unit.parseExpiry(c, o.expiry, 1, commandName)
	case o.has(optionKeepTTL):
		return currentMillis, nil
	}
	return 0, nil
}
