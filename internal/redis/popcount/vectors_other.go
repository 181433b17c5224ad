//go:build !amd64

package popcount

func countVectors(data []byte) (count int, rest []byte) { return 0, data }
