//go:build failpoints

package invariants

const hasFailpoints = true
