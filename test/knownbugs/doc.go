// Package knownbugs runs a script for each open bug that has one, and expects it to fail.
// It needs root, the programs that .ci/run installs, and the build tag "knownbugs".
//
// A fix replaces the script by a regression test.
package knownbugs
