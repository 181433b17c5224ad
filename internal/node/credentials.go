package node

import (
	"context"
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
		expiryLog := time.NewTicker(expiryLogInterval)
		defer expiryLog.Stop()
		for p.logCredentialWarnings(); ; {
			select {
			case <-ctx.Done():
				return
			case <-expiryLog.C:
				p.logCredentialWarnings()
			case <-hangups:
				p.reloadCredentials()
				p.logCredentialWarnings()
			case <-p.reloadStatus.StartRetryTimer():
				p.reloadCredentials()
			}
		}
	}()
	return stop
}

func (p *process) reloadCredentials() {
	err := p.credentials.Reload()
	if p.reloadStatus.RecordResult(err); err == nil {
		p.config.Logger.Info("reloaded the credentials")
	}
}

func (p *process) logCredentialWarnings() {
	for _, warning := range p.listCredentialWarnings() {
		p.config.Logger.Warn(warning)
	}
}

func (p *process) listCredentialWarnings() []string {
	return p.reloadStatus.ListWarnings(p.credentials)
}
