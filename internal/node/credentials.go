package node

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// expiryLogInterval is the period of the log's warning about a certificate that expires soon.
const expiryLogInterval = time.Hour

// watchCredentials reloads the users and certificates at each SIGHUP, until stop is called.
func (p *process) watchCredentials() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	// The handler is never removed, because the default action would abort a shutdown.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for ctx.Err() == nil {
			for _, warning := range p.listCredentialWarnings() {
				p.config.Logger.Warn(warning)
			}
			select {
			case <-ctx.Done():
			case <-time.After(expiryLogInterval):
			case <-hangups:
				err := p.credentials.Reload()
				if p.reloadError.Store(&err); err == nil {
					p.config.Logger.Info("reloaded the credentials")
				}
			}
		}
	}()
	return stop
}

func (p *process) listCredentialWarnings() (warnings []string) {
	if err := p.reloadError.Load(); err != nil && *err != nil {
		warnings = append(warnings, fmt.Sprintf("the reload of the credentials failed, and the previous ones are in use: %v", *err))
	}
	if expiresAt, isNear := p.credentials.GetExpiry(time.Now()); isNear {
		// Without the time of day, the certificates of one batch share a warning in the status.
		warnings = append(warnings, fmt.Sprintf("the TLS certificate or its issuer expires on %s; renew it and send SIGHUP", expiresAt.UTC().Format(time.DateOnly)))
	}
	return warnings
}
