package raftlog

// StartErasure stops the reuse of files, whose old entries would outlive their truncation, until FinishErasure. It must not be concurrent with Truncate.
func (l *Log) StartErasure() error {
	l.files.setRecycling(false)
	for l.files.hasRecycledFiles() {
		if err := l.ReleaseRecycledFiles(); err != nil {
			return err
		}
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	// The file of the next segment may have been prepared from a recycled one.
	l.erasedSequence.Store(l.writer.nextSequence + 1)
	return nil
}

// AdvanceErasure works toward a segment whose file is newer than StartErasure, and then returns the index through which Truncate must
// discard the log. It does not wait for a segment to be prepared.
func (l *Log) AdvanceErasure() (boundary uint64, isFound bool, err error) {
	l.mutex.Lock()
	segments := l.segments
	l.mutex.Unlock()
	for _, s := range segments {
		if s.header.sequence >= l.erasedSequence.Load() {
			return s.header.base.Index, true, nil
		}
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.writer.isRotationDue = true
	return 0, false, l.writeBatch(batch{state: l.GetState()})
}

// FinishErasure reports whether the files from before StartErasure are deleted, and if so resumes the reuse of files.
// It must not be concurrent with Truncate.
func (l *Log) FinishErasure() (isErased bool) {
	l.mutex.Lock()
	isErased = len(l.segments) > 0 && l.segments[0].header.sequence >= l.erasedSequence.Load() && len(l.obsoleteNames) == 0
	l.mutex.Unlock()
	if isErased {
		l.files.setRecycling(true)
	}
	return isErased
}

func (p *filePool) setRecycling(isEnabled bool) { p.isRecyclingSuspended.Store(!isEnabled) }

func (p *filePool) hasRecycledFiles() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.recycledNames) > 0
}
