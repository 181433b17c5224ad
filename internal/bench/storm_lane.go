package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/bench/traffic"
	"github.com/slotkv/slotkv/internal/resp"
)

const stormReadBytes = 256 << 10

// stormLane sends a request on each of its clients, and reads the replies in the same order.
type stormLane struct {
	clients   []net.Conn
	latencies traffic.Histogram
	buffer    []byte
	// knownReply is the last reply that was parsed. Most replies equal it, and
	// comparing is far cheaper than parsing.
	knownReply []byte
}

// refreshAll yields after each call, because a goroutine that never blocks delays
// the timers of its processor, and so the data requests, by 10 ms.
func (l *stormLane) refreshAll(request []byte, startedAt time.Time, timeout time.Duration) error {
	sent, sendError := make(chan net.Conn, len(l.clients)), error(nil)
	go func() {
		defer close(sent)
		for _, client := range l.clients {
			if _, sendError = client.Write(request); sendError != nil {
				return
			}
			sent <- client
			runtime.Gosched()
		}
	}()
	for client := range sent {
		if err := client.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		if err := l.readReply(client); err != nil {
			return err
		}
		l.latencies.Record(time.Since(startedAt))
		runtime.Gosched()
	}
	return sendError
}

func (l *stormLane) readReply(client io.Reader) error {
	for l.buffer = l.buffer[:0]; ; {
		l.buffer = slices.Grow(l.buffer, stormReadBytes)
		offset := len(l.buffer)
		count, err := io.ReadAtLeast(client, l.buffer[offset:cap(l.buffer)], 1)
		if err != nil {
			return err
		}
		l.buffer = l.buffer[:offset+count]
		if !bytes.HasPrefix(l.knownReply[offset:], l.buffer[offset:]) {
			return l.parseReply(io.MultiReader(bytes.NewReader(l.buffer), client))
		}
		if len(l.buffer) == len(l.knownReply) {
			return nil
		}
	}
}

func (l *stormLane) parseReply(source io.Reader) error {
	reply, err := resp.NewReplyReader(source).ReadRaw()
	if err != nil {
		return err
	}
	token, _, err := resp.ParseToken(reply)
	if token.Kind == resp.KindError || (token.ChildCount() == 0 && len(token.Bytes) == 0) {
		return errors.Join(err, fmt.Errorf("the reply is %.200q, expected a map", reply))
	}
	l.knownReply = reply
	return nil
}
