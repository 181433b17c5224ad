// Package consistency checks the guarantees in docs/guarantees.md from the outside.
// It records what clients send and receive under faults and migrations, and
// checks the record. It shares no workload or checker with `slotkv chaos`.
package consistency
