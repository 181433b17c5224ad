package command

import (
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// maxUnchargedPartBytes is covered by the server's estimate for each stream.
	maxUnchargedPartBytes = 3 * replyPartBytes
	// A larger part stays in memory only while the use of client memory is below its limit over spoolDivisor.
	spoolDivisor = 4
	// retainedKeyCopyCount is how often a reader keeps a storage key between parts: as its bound and as its current entry.
	retainedKeyCopyCount = 2
)

// StreamObserver accounts for the parts of a reply that are produced after its command has ended. It is safe for concurrent use.
type StreamObserver interface {
	RecordStreamedPart(byteCount, elementCount int)
}

// elementStream is the resp.Stream of an ElementWriter. A part holds at least one whole element, and the
// reply can no longer be refused. So a part that does not fit client memory waits for its client in a file.
type elementStream struct {
	view      *storage.View
	writeNext ElementWriter
	observer  StreamObserver
	// memory accounts for the last part. Without a Budget it admits everything.
	memory     membudget.Reservation
	spool      *storage.SpoolFile
	isDone     bool
	panicGuard panicGuard
}

func (c *Context) newElementStream(view *storage.View, writeNext ElementWriter) *elementStream {
	stream := &elementStream{view: view, writeNext: writeNext, observer: c.StreamObserver}
	if c.Meter != nil {
		stream.memory.Budget = c.Meter.Budget
	}
	return stream
}

func (s *elementStream) WriteNext(w *resp.Writer) (done bool) {
	if s.spool == nil {
		w.Shrink(maxUnchargedPartBytes)
		s.memory.Release()
		s.view.ReadPart(
			func() { s.writeNextPart(w) },
			func(largestKeyBytes int) { s.retainPart(w, largestKeyBytes) })
	}
	if s.spool != nil {
		block, isLast := s.spool.ReadBlock()
		if w.WriteRaw(block); isLast {
			s.closeSpool()
		}
	}
	return s.isDone && s.spool == nil
}

func (s *elementStream) writeNextPart(w *resp.Writer) {
	partStart, elementCount := w.Len(), 0
	writeAndCount := func(reader storage.Reader, w *resp.Writer) bool {
		elementCount++
		return s.writeNext(reader, w)
	}
	err := s.panicGuard.run("streamed reply", nil, nil, func() error {
		s.isDone = writePart(writeAndCount, s.view, w, replyPartBytes)
		return nil
	})
	if s.observer != nil {
		s.observer.RecordStreamedPart(w.Len()-partStart, elementCount)
	}
	if err != nil {
		s.isDone = true
		w.FailStream(err)
	}
}

// retainPart charges the contents of w, or moves them to s.spool. What must stay in memory may exceed
// the budget, and the server then disconnects the clients whose writes block.
func (s *elementStream) retainPart(w *resp.Writer, largestKeyBytes int) {
	budget := s.memory.Budget
	if budget == nil {
		return
	}
	if s.memory.Grow(retainedKeyCopyCount * largestKeyBytes); w.Len() <= maxUnchargedPartBytes {
		return
	}
	if budget.GetUsedBytes()+int64(w.Cap()) > budget.LimitBytes/spoolDivisor {
		if spool, err := s.view.NewSpoolFile(w.Bytes()); err == nil {
			s.spool = spool
			w.Reset()
			w.Shrink(0)
			return
		}
	}
	s.memory.Grow(w.Cap())
}

func (s *elementStream) closeSpool() {
	if s.spool != nil {
		s.spool.Close()
		s.spool = nil
	}
}

func (s *elementStream) Close() {
	s.closeSpool()
	s.memory.Release()
	s.view.Close()
}
