// Package chaos runs `slotkv chaos` against the product, and against mutants.
package chaos
