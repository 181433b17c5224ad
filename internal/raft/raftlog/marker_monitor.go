package raftlog

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
)

const markerCheckInterval = time.Second

// monitorMarker runs until Close. Other programs delete files in /dev/shm, as systemd-logind does at a logout.
func (l *Log) monitorMarker() {
	for {
		select {
		case <-l.closing:
			return
		case <-time.After(clock.AlignPeriod(markerCheckInterval)):
		}
		if !l.writeMutex.TryLock() {
			l.isMarkerCheckDue.Store(true)
			continue
		}
		l.ensureMarkerExists()
		l.writeMutex.Unlock()
	}
}

// ensureMarkerExists requires writeMutex, and no batch in progress.
func (l *Log) ensureMarkerExists() {
	if l.durabilityMarker != nil && l.writer.failure == nil {
		l.recreateUnlinkedMarker(l.makeMarkerContent(l.durabilityMarker.logDirectory))
	}
}

// recreateUnlinkedMarker requires writeMutex. After a failure, the next check repeats the attempt.
func (l *Log) recreateUnlinkedMarker(content markerContent) {
	marker := l.durabilityMarker
	if _, err := os.Lstat(marker.Name()); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	file, err := l.createDurabilityMarker(marker.Name(), content)
	if err != nil {
		l.options.Logger.Warn("cannot replace the deleted durability marker; a restart will need proof from the peers", "error", err)
		return
	}
	l.options.Logger.Warn("the durability marker was deleted, and has been created again", "path", marker.Name())
	_ = marker.Close() // The file is unlinked.
	marker.File = file
}
