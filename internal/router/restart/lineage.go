package restart

import (
	"os"
	"syscall"
)

const (
	// lineageName marks a process whose extra descriptors after its Channel are the ends of a Lineage.
	lineageName             = "SLOTKV_HAS_LINEAGE"
	lineageReaderDescriptor = channelDescriptor + 1
	lineageWriterDescriptor = channelDescriptor + 2
)

// Lineage is a pipe that a process shares with all its predecessors and successors. Only the newest keeps the writing end open.
// A release that does not know it keeps both ends until it exits.
type Lineage struct{ reader, writer *os.File }

// OpenLineage returns the predecessor's lineage, or a new one. It must be called at most once.
func OpenLineage() (Lineage, error) {
	if os.Getenv(lineageName) == "" {
		reader, writer, err := os.Pipe()
		return Lineage{reader, writer}, err
	}
	syscall.CloseOnExec(lineageReaderDescriptor)
	syscall.CloseOnExec(lineageWriterDescriptor)
	return Lineage{os.NewFile(lineageReaderDescriptor, "lineage"), os.NewFile(lineageWriterDescriptor, "lineage")}, nil
}

// WaitForSuccessors follows the replacement of this process, and returns once a successor has exited without being replaced.
func (l Lineage) WaitForSuccessors() {
	_ = l.writer.Close()                  // Nothing has been written.
	_, _ = l.reader.Read(make([]byte, 1)) // It only ends with io.EOF.
}
