// Package transfer moves files between the processes of a cluster at the speed of the link. A file
// streams along a chain of recipients on persistent connections, and each recipient verifies and
// syncs it. Each sender and forwarder waits for its Regulator.
package transfer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// Digest identifies the bytes of a file.
type Digest struct {
	FileBytes int64  `json:"file_bytes"`
	Checksum  uint64 `json:"checksum"`
}

// Target says how a recipient stores a file.
type Target struct {
	// Path is where the file appears. Its directory and the parent of that are created if needed.
	Path string
	// IsCached keeps the file in the page cache.
	IsCached bool
	// Expected, unless it is zero, is the only content that the recipient accepts.
	Expected Digest
	// CheckWrite precedes the write of each block, and may refuse the file.
	CheckWrite func(byteCount int) error
}

// Service sends and receives the files of one stream name. A Header describes each file to its
// recipients. It is safe for concurrent use.
type Service[Header any] struct {
	*Sender[Header]
	regulator  *Regulator
	accept     func(Header) (Target, error)
	unregister transport.Registration
	lifetime   context.Context
	cancel     context.CancelFunc
	// receiving is held for reading by each accepted connection.
	receiving sync.RWMutex
}

// NewService starts to receive the files that accept admits. The name includes the version of Header.
func NewService[Header any](endpoint *transport.Endpoint, name string, regulator *Regulator, accept func(Header) (Target, error)) *Service[Header] {
	s := &Service[Header]{Sender: NewSender[Header](endpoint, name, linkTimeout), regulator: regulator, accept: accept}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.unregister = endpoint.HandleMessageStream(s.pool.streamName, s.serveConnection)
	return s
}

// Close stops receiving. No call of accept or of a Target's CheckWrite follows it.
func (s *Service[Header]) Close() {
	s.unregister()
	s.cancel()
	s.receiving.Lock()
	defer s.receiving.Unlock()
	s.Sender.Close()
}

func (s *Service[Header]) serveConnection(stream *transport.MessageStream, _ string) {
	s.receiving.RLock()
	defer s.receiving.RUnlock()
	defer context.AfterFunc(s.lifetime, stream.Close)()
	stream.BufferReads(blockBytes)
	predecessor := &acceptedConnection{connection: connection{stream: stream}, reports: rate.Sometimes{Interval: progressInterval}}
	for s.lifetime.Err() == nil {
		var next request[Header]
		if predecessor.runWithTimeout(receiveTimeout, func() error { return predecessor.readMessage(&next) }) != nil {
			return
		}
		// The sender detects a broken connection.
		if result, err := s.receiveFile(predecessor, next); err != nil || predecessor.writeReply(result) != nil {
			return
		}
	}
}

// receiveFile stores and forwards one file. It fails only if predecessor does. After any other
// failure it reads on, so that its reply reaches a sender that is still writing.
func (s *Service[Header]) receiveFile(predecessor *acceptedConnection, next request[Header]) (reply, error) {
	startedAt, ownDisk := time.Now(), describeDisk(s.pool.endpoint.GetAddress())
	flow := s.regulator.NewFlow(FlowOptions{GetMinRate: func(int64) float64 { return next.MinRate }})
	var successor *link
	var resources []*resource
	if len(next.Successors) > 0 {
		successor, resources = s.newLink(s.lifetime, flow, next.Successors, next), s.regulator.listPeers(next.Successors[:1], true)
		successor.onProgress = predecessor.reportProgress
		defer successor.close()
	}
	file := createFile(s.accept(next.Header))
	defer file.discard(s.lifetime)
	hasher, buffer := xxh3.New(), blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(buffer)
	var idleDuration time.Duration
	for count := blockBytes; count == blockBytes; {
		stepStartedAt := time.Now()
		if err := predecessor.runWithTimeout(receiveTimeout, func() (err error) {
			count, err = predecessor.readBlock(buffer[:])
			return err
		}); err != nil {
			return reply{}, err
		}
		if idleDuration += time.Since(stepStartedAt); successor != nil && file.err == nil {
			// The predecessor's probes cover this process's disk.
			if err := flow.waitForBlock(s.lifetime, count, resources); err != nil {
				return reply{}, err
			}
			successor.sendData(buffer[:count])
		}
		_, _ = hasher.Write(buffer[:count]) // A hash never fails.
		stepStartedAt = time.Now()
		file.writeBlock(buffer[:count])
		flow.limits.addTime(ownDisk, time.Since(stepStartedAt))
		predecessor.reportProgress()
	}
	var sent Digest
	if err := predecessor.runWithTimeout(receiveTimeout, func() error { return predecessor.readMessage(&sent) }); err != nil {
		return reply{}, err
	}
	if file.verify(hasher.Sum64(), sent); successor != nil && file.err == nil {
		successor.endFile(sent)
	}
	if err := file.commit(predecessor.reportProgress); err != nil {
		return encodeReply(fmt.Errorf("receive a file on %s: %w", s.pool.endpoint.GetAddress(), err)), nil
	}
	var result reply
	if successor != nil {
		result = encodeReply(successor.awaitReply())
	}
	if 2*idleDuration < time.Since(startedAt) {
		result.Limit = flow.GetLimit()
	}
	return result, nil
}
