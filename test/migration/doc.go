// Package migration tests slot migration on clusters of real processes.
package migration
