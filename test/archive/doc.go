// Package archive tests commit timestamps, the cuts of backups, the change log and restores to a time on whole clusters.
package archive
