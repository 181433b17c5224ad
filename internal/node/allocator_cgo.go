//go:build cgo && linux

package node

/*
#include <malloc.h>

// Pebble's block cache allocates and frees on every thread. With one glibc arena per thread, memory
// freed in one arena is not reused by the others, and the cache's resident size doubles. A thread
// keeps its first arena, so the limit is set before the Go runtime starts.
__attribute__((constructor)) static void limit_arenas(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
