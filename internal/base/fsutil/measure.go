package fsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// MeasureFiles returns the total and the largest size of the files under directory. A file that cannot
// be examined, as after its deletion, counts as empty.
func MeasureFiles(fileSystem vfs.FS, directory string) (totalBytes, largestBytes int64) {
	names, _ := fileSystem.List(directory)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if info, err := fileSystem.Stat(path); err == nil && info.IsDir() {
			innerTotal, innerLargest := MeasureFiles(fileSystem, path)
			totalBytes, largestBytes = totalBytes+innerTotal, max(largestBytes, innerLargest)
		} else if err == nil {
			totalBytes, largestBytes = totalBytes+info.Size(), max(largestBytes, info.Size())
		}
	}
	return totalBytes, largestBytes
}
