package server

// SetStoreStalled says whether workers wait for a stalled store that no new request will read. Further workers then
// send the redirects and the invalidations.
func (s *Server) SetStoreStalled(isStalled bool) { s.scheduler.SetStalled(isStalled) }
