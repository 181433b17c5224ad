//go:build !failpoints

package invariants

const hasFailpoints = false
