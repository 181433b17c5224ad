//go:build extended

package replica_test

const randomFaultSeedCount = 24
