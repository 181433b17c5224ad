//go:build extended

package extended

// IsEnabled reports whether the build has the tag.
const IsEnabled = true
