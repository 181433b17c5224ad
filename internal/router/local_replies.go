package router

import (
	"bytes"
	"fmt"
	"io"
	"strconv"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

// localReply answers a queued command that describes the connection, and so does not go to the shard.
type localReply struct {
	// Index is its position in the reply of EXEC.
	Index int
	Reply []byte
}

func (c *connection) queueLocalReply(writeReply func(*connection)) error {
	t := c.transaction
	writeReply(c)
	reply := c.work.takeScratch(nil)
	if !t.memory.TryGrow(requestOverheadBytes + len(reply)) {
		return membudget.ErrExhausted
	}
	t.localReplies = append(t.localReplies, localReply{t.CommandCount + len(t.localReplies), reply})
	return c.queueStatus("QUEUED")
}

// insertLocalReplies precedes the sending of r. It leaves an error and a null unchanged.
func (r *request) insertLocalReplies() {
	local := r.localReplies
	if local == nil {
		return
	}
	r.localReplies = nil
	header, elements, _ := bytes.Cut(r.reply, []byte("\r\n"))
	count, err := strconv.Atoi(string(header[1:]))
	if header[0] != '*' || err != nil || count+len(local) <= local[len(local)-1].Index || count < 0 {
		return
	}
	r.reply = fmt.Appendf(nil, "*%d\r\n", count+len(local))
	if r.stream == nil {
		output := bytes.NewBuffer(r.reply)
		_ = mergeReplies(output, bytes.NewReader(elements), count, local) // A node's reply is complete.
		r.reply = output.Bytes()
		return
	}
	merged, output := io.Pipe()
	go func(stream io.ReadCloser) {
		defer stream.Close()
		output.CloseWithError(mergeReplies(output, io.MultiReader(bytes.NewReader(elements), stream), count, local))
	}(r.stream)
	r.stream = merged
}

// mergeReplies writes the count values of elements, with local among them.
func mergeReplies(output io.Writer, elements io.Reader, count int, local []localReply) (err error) {
	reader := resp.NewReplyReader(elements)
	for index := range count + len(local) {
		var reply []byte
		if len(local) > 0 && local[0].Index == index {
			reply, local = local[0].Reply, local[1:]
		} else if reply, err = reader.ReadRaw(); err != nil {
			return err
		}
		if _, err = output.Write(reply); err != nil {
			return err
		}
	}
	return nil
}
