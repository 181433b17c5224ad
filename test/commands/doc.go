// Package commands tests, on real processes, the commands whose guarantees span
// failovers and migrations.
package commands
