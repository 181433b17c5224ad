package catalog

import (
	"fmt"
	"strings"
)

// Notifications is Redis's parameter notify-keyspace-events.
var Notifications = defineSection[NotificationFlags]("notifications", clusterOnly)

// allClasses are the flags that A stands for. No event has the class e or d.
const allClasses = "g$lshzxetd"

// NotificationFlags selects the keyspace notifications: K and E their channels, and the others their classes.
type NotificationFlags string

// Validate implements Value.
func (f NotificationFlags) Validate() error {
	if unknown := strings.Trim(string(f), allClasses+"AKE"); unknown != "" {
		return fmt.Errorf("notify-keyspace-events has the flag %.1q, expected only %sAKE", unknown, allClasses)
	}
	return nil
}

// Has reports whether a flag is set, by itself or through A.
func (f NotificationFlags) Has(flag rune) bool {
	return strings.ContainsRune(string(f), flag) || strings.ContainsRune(string(f), 'A') && strings.ContainsRune(allClasses, flag)
}

// IsEnabled reports whether f selects a channel.
func (f NotificationFlags) IsEnabled() bool { return f.Has('K') || f.Has('E') }

// Normalize returns the flags in the order in which Valkey reports them.
func (f NotificationFlags) Normalize() NotificationFlags {
	normalized := strings.Map(func(flag rune) rune {
		if f.Has(flag) {
			return flag
		}
		return -1
	}, allClasses+"KE")
	return NotificationFlags(strings.Replace(normalized, allClasses, "A", 1))
}

// SelectsEvent reports whether f has the class of the event called name.
func (f NotificationFlags) SelectsEvent(name string) bool {
	switch name {
	case "change": // It stands for unknown events in the change feed.
		return false
	case "expired":
		return f.Has('x')
	case "set", "setrange", "setbit", "incrby", "incrbyfloat", "append", "pfadd":
		return f.Has('$')
	case "rpush", "rpop", "sortstore":
		return f.Has('l')
	}
	switch name[0] {
	case 'l', 's', 'h', 'z':
		return f.Has(rune(name[0]))
	case 'g': // The commands of geospatial indexes write sorted sets.
		return f.Has('z')
	case 'x':
		return f.Has('t')
	default:
		return f.Has('g')
	}
}
