package raftlog

// The kept incarnation is a file beside the durability marker. It has the same layout, with the incarnation as the
// salt, so whatever deletes the markers of a directory deletes it too.

func (l *Log) getIncarnationPath() string { return l.getMarkerPath(l.GetMetadata()) + ".incarnation" }

// KeepIncarnation returns the result of the previous call since the host's boot and since DeleteIncarnation, or else incarnation.
func (l *Log) KeepIncarnation(incarnation uint64) uint64 {
	if kept, isKept := readDurabilityMarker(l.getIncarnationPath()); isKept {
		return kept.end.salt
	}
	content := markerContent{end: mark{salt: incarnation}, logDirectory: resolvePath(l.options.Directory)}
	// StartDurabilityMarker logs a missing tmpfs.
	if file, err := createDurabilityMarker(l.getIncarnationPath(), content); err == nil {
		_ = file.Close()
	}
	return incarnation
}

// DeleteIncarnation reverts KeepIncarnation.
func (l *Log) DeleteIncarnation() error { return removeMarkerFiles(l.getIncarnationPath()) }
