package transport

// NewAnonymousClient returns an endpoint that dials as e does but sends no cluster ID, as a process
// that has not joined yet. The caller closes it.
func (e *Endpoint) NewAnonymousClient() *Endpoint { return NewEndpoint(e.config) }
