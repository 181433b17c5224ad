// Package logqueue keeps a log output that blocks from blocking the process.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLineCount = 4096
	// writeTimeout is how long Write waits for the output, so that a crash right after it loses no line.
	writeTimeout = 5 * time.Millisecond
)

type queuedLine struct {
	text    []byte
	written chan struct{}
}

// Writer passes each Write to its output in order, and drops it if maxQueuedLineCount others wait.
type Writer struct {
	lines        chan queuedLine
	droppedCount atomic.Int64

	mutex sync.Mutex
	// lastWritten is closed once the output has taken all queued lines.
	lastWritten chan struct{}
}

// NewWriter returns a Writer that queues its lines until Run.
func NewWriter() *Writer {
	w := &Writer{lines: make(chan queuedLine, maxQueuedLineCount), lastWritten: make(chan struct{})}
	close(w.lastWritten)
	return w
}

// Run copies the lines to output and never returns. It calls reportDropped when output has caught up after a gap.
func (w *Writer) Run(output io.Writer, reportDropped func(lineCount int64)) {
	for line := range w.lines {
		_, _ = output.Write(line.text) // A failed log has nowhere to report its error.
		close(line.written)
		if len(w.lines) == 0 && w.droppedCount.Load() > 0 {
			reportDropped(w.droppedCount.Swap(0))
		}
	}
}

// Write never fails. It waits only if the output has taken all earlier lines, and at most for writeTimeout.
func (w *Writer) Write(text []byte) (int, error) {
	if w.enqueueLine(queuedLine{bytes.Clone(text), make(chan struct{})}) {
		w.Flush(writeTimeout)
	}
	return len(text), nil
}

func (w *Writer) enqueueLine(line queuedLine) (isOutputIdle bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-w.lastWritten:
		isOutputIdle = true
	default:
	}
	select {
	case w.lines <- line:
		w.lastWritten = line.written
	default:
		w.droppedCount.Add(1)
	}
	return isOutputIdle
}

// Flush waits until the output has taken all queued lines, at most for timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	written := w.lastWritten
	w.mutex.Unlock()
	select {
	case <-written:
	case <-time.After(timeout):
	}
}
