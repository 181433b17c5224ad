package snapshotservice

import "runtime"

const (
	maxWorkerCount = 8

	// These are the bytes of the node's memory budget that allow one worker. A checksum worker holds one iterator. A backup
	// worker adds three packs and the index of a part, and an incremental one also an index and four packs of its base.
	budgetPerChecksumWorker    = 32 << 20
	budgetPerBackupWorker      = 128 << 20
	budgetPerIncrementalWorker = 512 << 20
)

// chooseWorkerCount returns how many ranges of a snapshot one request or job reads concurrently.
// It leaves half of the processors to the clients.
func (s *Service) chooseWorkerCount(budgetPerWorker int64) int {
	return max(min(runtime.GOMAXPROCS(0)/2, int(s.MemoryBudgetBytes/budgetPerWorker), maxWorkerCount), 1)
}
