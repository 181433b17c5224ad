// Package chaos runs `slotkv chaos` against the product, and against planted bugs.
package chaos
