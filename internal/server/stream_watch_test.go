package server

import "testing"

func TestOnlyItsOwnGroupCommandsKeepAWatchValid(t *testing.T) {
	s := startTestShard(t, Config{})
	earlier, client, later := s.connect(), s.connect(), s.connect()
	client.requireExchange("WATCH {b}s", "+OK", "XGROUP CREATE {b}s g 0 MKSTREAM", "+OK", "MULTI", "+OK", "EXEC", "*-1")
	for _, watcher := range []*testClient{earlier, client, later} {
		watcher.requireExchange("WATCH {b}s", "+OK")
	}
	client.requireExchange("XGROUP CREATECONSUMER {b}s g c", ":1", "MULTI", "+OK", "XLEN {b}s", queued, "EXEC", "*1 :0")
	earlier.requireExchange("MULTI", "+OK", "EXEC", "*-1")
	later.requireExchange("MULTI", "+OK", "EXEC", "*-1")

	client.requireExchange("WATCH {b}s", "+OK", "XGROUP CREATECONSUMER {b}s g d", ":1")
	later.requireExchange("XADD {b}s 1 f v", "$3 1-0")
	client.requireExchange("MULTI", "+OK", "EXEC", "*-1")
}
