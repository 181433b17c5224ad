package raftlog

import (
	"errors"
	"io/fs"
)

// A log without its last segments equals an earlier state of itself. So the file lastSequenceName holds the sequence
// number of the last segment, as a header record. It is overwritten after the first batch of that segment is durable,
// and before that batch is acknowledged. Releases up to 0.3.0 ignore the file, which leaves a lower number.
const lastSequenceName = "last-sequence"

// readLastSequence returns 0 if the file is missing or invalid.
func (l *Log) readLastSequence() (uint64, error) {
	content, err := l.readFileFrom(lastSequenceName, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	_, payload, _ := decodeRecord(content, 0)
	header, _ := decodeHeader(payload)
	return header.sequence, err
}

// writeLastSequence overwrites one sector in place, which keeps the file system's journal out of a commit.
func (l *Log) writeLastSequence(sequence uint64) error {
	file, err := l.options.FS.OpenReadWrite(l.files.getPath(lastSequenceName), writeCategory)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(encodeHeader(nil, segmentHeader{sequence: sequence}), 0); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil && l.writer.storedSequence == 0 {
		err = syncDirectory(l.options.FS, l.options.Directory)
	}
	if err == nil {
		l.writer.storedSequence = sequence
	}
	return err
}

// repairLastSequence follows an upgrade, or a crash after the first batch of the last segment.
// On a full disk it leaves the update to the next batch, so that the process can start.
func (l *Log) repairLastSequence() error {
	if sequence := l.writer.nextSequence - 1; l.writer.storedSequence < sequence {
		if err := l.writeLastSequence(sequence); !isDiskFullError(err) {
			return err
		}
	}
	return nil
}
