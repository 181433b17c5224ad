// Package buildinfo identifies the release.
package buildinfo

// Version is the release number. `make dist` overrides it with the Git description.
var Version = "0.7.0-dev"
