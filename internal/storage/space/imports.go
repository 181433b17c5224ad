package space

type importState struct {
	isActive bool
	// hasSample is set once initialUpperBytes is.
	hasSample                            bool
	initialUpperBytes, initialDirtyBytes int64
	// hasClientWrites is set once the tables written since the start have reached MergePressure of the import's spare space.
	hasClientWrites bool
}

// SetImporting says whether an admitted import needs the spare space.
func (s *State) SetImporting(isImporting bool, dirtyBytes int64) {
	if isImporting != s.IsImporting() {
		s.activeImport = importState{isActive: isImporting, initialDirtyBytes: dirtyBytes}
	}
}

// IsImporting returns the last argument of SetImporting.
func (s State) IsImporting() bool { return s.activeImport.isActive }

// IsSpaceKeptForImport reports whether an import postpones compactions, because they would free less than they take.
func (s State) IsSpaceKeptForImport() bool { return s.IsImporting() && !s.activeImport.hasClientWrites }

// NeedsLinkedBytes reports whether Decide needs a current LinkedBytes for sample.
func (s State) NeedsLinkedBytes(sample Sample) bool {
	return s.IsSpaceKeptForImport() && s.activeImport.hasSample && sample.computeImportPressure(s.computeGrowthBytes(sample)) >= MergePressure
}

// computeGrowthBytes omits the earlier dirty records, which the admission has already subtracted from the spare space.
func (s State) computeGrowthBytes(sample Sample) int64 {
	return sample.UpperBytes - s.activeImport.initialUpperBytes - s.activeImport.initialDirtyBytes
}

func (s *State) detectWritesBesideImport(sample Sample) {
	if !s.activeImport.hasSample {
		s.activeImport.hasSample, s.activeImport.initialUpperBytes = true, sample.UpperBytes
	}
	if s.NeedsLinkedBytes(sample) {
		// The imported tables are part of the growth, and a compaction copies them.
		growthBytes := s.computeGrowthBytes(sample) - 2*s.LinkedBytes
		s.activeImport.hasClientWrites = growthBytes > sample.GenerationBytes/2 && sample.computeImportPressure(growthBytes) >= MergePressure
	}
}

func (s Sample) computeImportPressure(garbageBytes int64) int64 {
	if garbageBytes <= 0 {
		return 0
	}
	return 100 * garbageBytes / (garbageBytes + max(s.ComputeSpareBytes(BulkImport)-s.DirtyBytes, 0))
}
