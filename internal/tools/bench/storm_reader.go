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

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/tools/bench/traffic"
)

const stormReadBytes = 256 << 10

// stormReader reads and checks the replies of many clients, one at a time.
type stormReader struct {
	latencies traffic.Histogram
	buffer    []byte
	// knownReply is the last reply that was parsed. Most replies equal it, and
	// comparing is far cheaper than parsing.
	knownReply []byte
}

// readReplies reads one reply from each client of sent.
func (r *stormReader) readReplies(sent <-chan net.Conn, startedAt time.Time, timeout time.Duration) error {
	for client := range sent {
		if err := client.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		if err := r.readReply(client); err != nil {
			return err
		}
		r.latencies.Record(time.Since(startedAt))
		runtime.Gosched()
	}
	return nil
}

func (r *stormReader) readReply(client io.Reader) error {
	for r.buffer = r.buffer[:0]; ; {
		r.buffer = slices.Grow(r.buffer, stormReadBytes)
		offset := len(r.buffer)
		count, err := io.ReadAtLeast(client, r.buffer[offset:cap(r.buffer)], 1)
		if err != nil {
			return err
		}
		r.buffer = r.buffer[:offset+count]
		if !bytes.HasPrefix(r.knownReply[offset:], r.buffer[offset:]) {
			return r.parseReply(io.MultiReader(bytes.NewReader(r.buffer), client))
		}
		if len(r.buffer) == len(r.knownReply) {
			return nil
		}
	}
}

func (r *stormReader) parseReply(source io.Reader) error {
	reply, err := resp.NewReplyReader(source).ReadRaw()
	if err != nil {
		return err
	}
	token, _, err := resp.ParseToken(reply)
	if token.Kind == resp.KindError || (token.CountChildren() == 0 && len(token.Bytes) == 0) {
		return errors.Join(err, fmt.Errorf("the reply is %.200q, expected a map", reply))
	}
	r.knownReply = reply
	return nil
}
