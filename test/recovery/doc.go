// Package recovery tests failover and the repair of damaged disks on real processes.
package recovery
