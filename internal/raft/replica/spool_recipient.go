package replica

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const (
	// spoolSegmentBytes is the unit in which a spool returns its disk space.
	spoolSegmentBytes = 32 << 20
	// maxSpooledFrameBytes holds the largest entry with its message.
	maxSpooledFrameBytes = MaxProposalBytes + 2*spooledAppendBytes
	// maxUnappliedAppends bounds the memory and the log of a replay.
	maxUnappliedAppends = 16
	replayPollInterval  = 2 * time.Millisecond
)

func getSpoolDirectory(logDirectory string) string { return logDirectory + ".spool" }

// spoolSegment is a file of frames. Nothing in it is synced or acknowledged, so a restart discards it.
type spoolSegment struct {
	path      string
	file      vfs.File
	byteCount int64
}

// spooledFrame locates a frame.
type spooledFrame struct {
	segment           *spoolSegment
	offset, byteCount int64
}

// spool is a queue of frames on disk, with one writer and one reader.
type spool struct {
	*Replica
	// storedBytes is the size of the frames that have not been replayed.
	storedBytes atomic.Int64
	added       signal

	queueMutex sync.Mutex
	segments   []*spoolSegment
	frames     []spooledFrame
}

func (r *Replica) acceptSpool(socket net.Conn, senderAddress string) {
	s := &spool{Replica: r, added: newSignal()}
	tasks, ctx := errgroup.WithContext(r.lifetime)
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	tasks.Go(func() error { return s.receiveFrames(socket) })
	tasks.Go(func() error { return s.replayFrames(ctx) })
	err := errors.Join(tasks.Wait(), s.removeSegmentsBefore(nil))
	if r.lifetime.Err() == nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		r.logger.Warn("cannot spool the entries after a snapshot", "peer", senderAddress, "error", err)
	}
}

func (s *spool) receiveFrames(socket net.Conn) error {
	for frames := (&frameReader{socket: socket, reader: bufio.NewReader(socket), maxBytes: maxSpooledFrameBytes}); ; {
		body, err := frames.receiveFrame()
		if err == nil {
			err = s.storeFrame(body)
		}
		if err != nil {
			return err
		}
	}
}

// storeFrame uses at most half of the free space, so it fails before the snapshot would.
func (s *spool) storeFrame(body []byte) error {
	frame := spooledFrame{byteCount: int64(frameHeaderBytes + len(body))}
	usage, err := fsutil.GetDiskUsage(s.config.FS, s.config.Directory)
	if err != nil {
		return err
	}
	freeBytes := int64(usage.AvailBytes) - s.config.ComputeDiskReserve(int64(usage.TotalBytes))
	if storedBytes := s.storedBytes.Add(frame.byteCount); storedBytes > freeBytes {
		return fmt.Errorf("the spool has %d bytes, and the disk only %d more above its reserve", storedBytes, freeBytes)
	}
	frame.segment, err = s.getOpenSegment()
	if err == nil {
		err = writeFrame(frame.segment.file, body)
	}
	if err != nil {
		return err
	}
	frame.offset = frame.segment.byteCount
	frame.segment.byteCount += frame.byteCount
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	s.frames = append(s.frames, frame)
	s.added.notify()
	return nil
}

func (s *spool) getOpenSegment() (*spoolSegment, error) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if count := len(s.segments); count > 0 && s.segments[count-1].byteCount < spoolSegmentBytes {
		return s.segments[count-1], nil
	}
	directory := getSpoolDirectory(s.config.Directory)
	if err := s.config.FS.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	path := s.config.FS.PathJoin(directory, rand.Text())
	file, err := s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s.segments = append(s.segments, &spoolSegment{path: path, file: file})
	return s.segments[len(s.segments)-1], nil
}

// removeSegmentsBefore removes all segments if kept is nil.
func (s *spool) removeSegmentsBefore(kept *spoolSegment) (err error) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	for ; len(s.segments) > 0 && s.segments[0] != kept; s.segments = s.segments[1:] {
		err = errors.Join(err, s.segments[0].file.Close(), s.config.FS.Remove(s.segments[0].path))
	}
	return err
}

func (s *spool) replayFrames(ctx context.Context) error {
	// lastIndexes holds those of the latest appends, the oldest first.
	for lastIndexes := make([]uint64, maxUnappliedAppends); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.added:
		}
		s.queueMutex.Lock()
		frames := s.frames
		s.frames = nil
		s.queueMutex.Unlock()
		for _, frame := range frames {
			message, err := s.takeMessage(frame)
			if err == nil {
				err = s.stepMessage(ctx, message, lastIndexes[0])
			}
			if err != nil {
				return err
			}
			lastIndexes = append(lastIndexes[1:], message.GetCommit())
		}
	}
}

func (s *spool) takeMessage(frame spooledFrame) (*raftpb.Message, error) {
	body, err := readFrame(bufio.NewReader(io.NewSectionReader(frame.segment.file, frame.offset, frame.byteCount)), nil, maxSpooledFrameBytes)
	if err != nil {
		return nil, err
	}
	s.storedBytes.Add(-frame.byteCount)
	message := &raftpb.Message{}
	return message, errors.Join(proto.Unmarshal(body, message), s.removeSegmentsBefore(frame.segment))
}

func (s *spool) stepMessage(ctx context.Context, message *raftpb.Message, minAppliedIndex uint64) (err error) {
	// The first poll steps the message, and the second sees the result.
	for pollCount, isDone := 0, false; !isDone && err == nil; pollCount++ {
		if pollCount > 1 && clock.Sleep(ctx, min(time.Duration(pollCount)*replayPollInterval, spoolPollInterval)) != nil {
			return ctx.Err()
		}
		s.runStep(func() { isDone, err = s.node.PollSpooledAppend(message, minAppliedIndex) })
	}
	return err
}
