package storage

import "runtime"

// SetYield makes checkpoints, compactions and warming call yield between their steps, instead of runtime.Gosched.
func (s *Store) SetYield(yield func()) { s.disk.yield.Store(&yield) }

func (d *disk) yieldProcessor() {
	if yield := d.yield.Load(); yield != nil {
		(*yield)()
	} else {
		runtime.Gosched()
	}
}
