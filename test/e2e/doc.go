// Package e2e tests the command line and the main job on real processes:
// stock clients buy items while slots move and processes are killed.
package e2e
