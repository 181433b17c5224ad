package storage

import "time"

const maintenanceInterval = time.Second

func (s *Store) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			s.disk.level0Sublevels.Store(s.disk.database.Metrics().Levels[0].Sublevels)
		case <-s.closed:
			return
		}
	}
}
