package prefetch

// loadLines starts to load the cache lines of [start, start+length). It
// never faults.
func loadLines(start, length uintptr)

// ownLines is loadLines that also takes the lines from the caches of other cores.
func ownLines(start, length uintptr)
