package main

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/slotkv/slotkv/internal/operator/respclient"
	"github.com/slotkv/slotkv/internal/redis/resp"
)

const (
	maxPipelineDepth = 512
	// pipelineDuration is the time that the depth of a pipeline aims for.
	pipelineDuration = 10 * time.Millisecond
	replyTimeout     = time.Minute
)

type client struct {
	*respclient.Connection
	requests resp.Writer
	pending  int
}

// connect connects to the node that serves the keys, starting from address.
func connect(address string) (*client, error) {
	connection, err := new(respclient.Pool).DialNode(context.Background(), address)
	if err != nil {
		return nil, err
	}
	c := &client{Connection: connection}
	c.enqueue("exists A", 0, 0)
	errorReply, err := c.flush()
	if target, isMoved := resp.ParseMoved(errorReply); isMoved {
		_ = c.Close()
		return connect(target)
	}
	return c, err
}

// enqueue adds the commands of a workload, for the element at index.
func (c *client) enqueue(workload string, index, size int) {
	for commandLine := range strings.SplitSeq(workload, ";") {
		c.requests.WriteCommand(expandArguments(commandLine, index, size)...)
		c.pending++
	}
}

// flush sends the pipeline, reads all replies, and returns the last error reply.
func (c *client) flush() (errorReply string, err error) {
	defer c.requests.Reset()
	err = c.Exchange(time.Now().Add(replyTimeout), c.requests.Bytes(), c.pending, func(reply []byte) {
		if resp.Kind(reply[0]) == resp.KindError {
			errorReply = string(bytes.TrimSpace(reply))
		}
	})
	c.pending = 0
	return errorReply, err
}

func (c *client) flushWithoutErrors() error {
	errorReply, err := c.flush()
	if errorReply != "" {
		return fmt.Errorf("%s replied %s", c.RemoteAddr(), errorReply)
	}
	return err
}

func (c *client) deleteKeys() error {
	c.enqueue("del A B C", 0, 0)
	return c.flushWithoutErrors()
}

// load gives the keys A and B size elements each, half of them common.
func (c *client) load(family family, size int) error {
	batchSize := 1000
	err := c.deleteKeys()
	if family.loadCommand == "xadd" {
		batchSize = 1
		c.enqueue("xgroup create A g 0 mkstream", 0, size)
	}
	for first := 0; first < size && err == nil; first += batchSize {
		for key, offset := range map[string]int{"A": 0, "B": size / 2} {
			args := expandArguments(family.loadCommand+" "+key, 0, size)
			for index := first; index < min(first+batchSize, size); index++ {
				args = append(args, expandArguments(family.loadElement, offset+index, size)...)
			}
			if family.loadCommand == "append" {
				args = append(args[:2], strings.Join(args[2:], ""))
			}
			c.requests.WriteCommand(args...)
			c.pending++
		}
		if c.pending >= 2000/batchSize || first+batchSize >= size {
			err = c.flushWithoutErrors()
		}
	}
	return err
}

// measure returns the microseconds per workload, or NaN if the server refuses it.
func (c *client) measure(workload string, size int) (micros float64, err error) {
	var elapsed time.Duration
	executedCount := 0
	for depth, isWarm := 1, false; elapsed < *durationFlag; isWarm = true {
		for range depth {
			c.enqueue(workload, rand.IntN(size), size)
		}
		start := time.Now()
		errorReply, err := c.flush()
		duration := time.Since(start)
		if err != nil {
			return 0, err
		}
		if errorReply != "" {
			fmt.Fprintf(os.Stderr, "%s: %s: %s\n", c.RemoteAddr(), workload, errorReply)
			return math.NaN(), nil
		}
		// The first pipelines only find the depth, unless one command fills it.
		nextDepth := min(max(int(int64(depth)*int64(pipelineDuration)/int64(duration)), 1), maxPipelineDepth)
		if isWarm && nextDepth < 2*depth || duration > pipelineDuration {
			elapsed, executedCount = elapsed+duration, executedCount+depth
		}
		depth = nextDepth
	}
	return float64(elapsed.Microseconds()) / float64(executedCount), nil
}
