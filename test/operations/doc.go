// Package operations tests the operator's commands on real processes.
package operations
