package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNotificationFlagsSelectTheClassesOfValkey(t *testing.T) {
	namesByFlag := map[rune]string{
		'g': "del expire persist rename_from rename_to copy_to restore", '$': "set setrange setbit incrby incrbyfloat append pfadd",
		'l': "lpush rpush lpop rpop linsert lset lrem ltrim sortstore", 's': "sadd srem spop sinterstore", 'h': "hset hdel hexpired hincrby",
		'z': "zadd zincr zrem georadiusstore", 'x': "expired", 't': "xadd xtrim xgroup-create",
	}
	for class, names := range namesByFlag {
		for name := range strings.FieldsSeq(names) {
			require.True(t, NotificationFlags("A").SelectsEvent(name), name)
			for flag := range namesByFlag {
				require.Equal(t, flag == class, NotificationFlags(flag).SelectsEvent(name), "event %s, flag %c", name, flag)
			}
		}
	}
	require.Error(t, NotificationFlags("K?E").Validate())
}
