package router_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/router"
)

func TestPipelineThatPausesInsideCommandsOrATransactionPassesNoRefusal(t *testing.T) {
	r := startTwoShards(t, router.Config{})
	resume, client, refused := r.pauseShard(), r.connectClient(), "-"+router.ErrEarlierRefusal.Error()
	exchangeAndPause := func(input string, expectedReplies ...string) {
		_, err := io.WriteString(client.conn, input)
		require.NoError(t, err)
		client.requireReplies(expectedReplies...)
		time.Sleep(time.Second)
	}
	exchangeAndPause("HELLO 2\r\nGET {b}k\r\nINCR ", "*14...", "-UNAVAILABLE...")
	resume()
	for range 5 {
		exchangeAndPause("{b}k\r\nINCR ", refused)
	}
	exchangeAndPause("{b}k\r\nMULTI\r\n", refused, "+OK")
	client.requireExchange("INCR {b}k", "+QUEUED", "EXEC", refused)
	client.requireExchange("INCR {b}k", ":1")
}
