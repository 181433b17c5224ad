//go:build extended

package storage

const randomSeedCount = 200
