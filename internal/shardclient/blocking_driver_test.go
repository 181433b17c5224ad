package shardclient

import (
	"runtime"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

// blockingDriver is a streamDriver for the pipes of package synctest, whose clock cannot wait for an event loop.
type blockingDriver struct{ hasTurn chan struct{} }

func (d blockingDriver) requestTurn() { sendSignal(d.hasTurn) }

func openBlockingDriver(c *Client, st *stream, connection *clientconn.DialedConn, input []byte) (_ streamDriver, start func(), _ error) {
	d := blockingDriver{make(chan struct{}, 1)}
	input = append(bytepool.Get(idleBufferBytes), input...)
	isClosed := func() bool {
		st.shard.mutex.Lock()
		defer st.shard.mutex.Unlock()
		return st.isClosed
	}
	hasOutput := make(chan struct{}, 1)
	return d, func() {
		// A write can block, so another goroutine closes the connection.
		c.running.Go(func() {
			defer close(hasOutput)
			for <-d.hasTurn; !isClosed(); <-d.hasTurn {
				sendSignal(hasOutput)
			}
			connection.Close()
		})
		c.running.Go(func() {
			var spare []byte
			for range hasOutput {
				runtime.Gosched()
				if output, _ := st.takeOutput(&spare, true); len(output) > 0 {
					_, _ = connection.Write(output) // The read fails too.
				}
			}
		})
		for input, isOpen := st.receiveInput(input, nil); isOpen; {
			byteCount, err := connection.Read(input[len(input):cap(input)])
			input, isOpen = st.receiveInput(input[:len(input)+byteCount], err)
		}
	}, nil
}
