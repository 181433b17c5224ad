// Package mainjob tests the command line and the main job on real processes:
// stock clients buy items while slots move and processes are killed.
package mainjob
