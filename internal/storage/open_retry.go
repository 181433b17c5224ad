package storage

import "time"

const openRetryDelay = 10 * time.Millisecond

// delayRetryDuringOpen keeps Pebble from loading the statistics of an unreadable table in a busy loop. Once the
// store is open, that error is fatal, and a delay could hold Pebble's mutex while clients wait.
func (d *disk) delayRetryDuringOpen(error) {
	if !d.isOpen.Load() {
		time.Sleep(openRetryDelay)
	}
}
