package raftlog

// The kept incarnation is a file beside the durability marker. It has the same layout, with the incarnation as the
// salt, so whatever deletes the markers of a directory deletes it too.

func (l *Log) getIncarnationPath() string { return l.getMarkerPath(l.GetMetadata()) + ".incarnation" }

// KeepIncarnation returns the result of the previous call since the host's boot and since DeleteIncarnation, or else incarnation.
// It never returns that of another open log.
func (l *Log) KeepIncarnation(incarnation uint64) uint64 {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	path := l.getIncarnationPath()
	if l.markerLocks.lockFile(path, lockTimeout) {
		if kept, isKept := readDurabilityMarker(path); isKept && l.markerLocks.holdsFile(path) {
			return kept.end.salt
		}
	}
	content := markerContent{end: mark{salt: incarnation}, logDirectory: resolvePath(l.options.Directory)}
	// StartDurabilityMarker logs a missing tmpfs.
	if file, err := l.createDurabilityMarker(path, content); err == nil {
		_ = file.Close()
	}
	return incarnation
}

// DeleteIncarnation reverts KeepIncarnation.
func (l *Log) DeleteIncarnation() error { return removeMarkerFiles(l.getIncarnationPath()) }
