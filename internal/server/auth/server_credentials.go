package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

const expiryWarningPeriod = 30 * 24 * time.Hour

// ServerOptions names the credential files of a node or controller. The zero
// value has no credentials, which confines the process to loopback.
type ServerOptions struct {
	UsersFile    string
	TLSDirectory string
	// PlaintextClients keeps the client and HTTP ports unencrypted although TLSDirectory is set.
	PlaintextClients bool
	// AdvertisedHost is the name that peers dial, which a reloaded certificate must keep.
	AdvertisedHost string
}

// ServerCredentials secures the ports of one process. Every exported field may be nil, and
// follows Reload.
type ServerCredentials struct {
	Users *Users
	// ClientTLS is for the client and HTTP ports.
	ClientTLS *tls.Config
	// PeerTLS is for both ends of peer connections, and verifies both.
	PeerTLS *tls.Config

	options ServerOptions
	// hostTLS is nil without a TLSDirectory.
	hostTLS *atomic.Pointer[hostTLS]
}

// hostTLS is the content of a TLSDirectory.
type hostTLS struct {
	client, peer *tls.Config
	// firstToExpire is the host's certificate or one of its issuers.
	firstToExpire *x509.Certificate
}

// Load reads and validates the files that o names.
func (o ServerOptions) Load() (credentials ServerCredentials, err error) {
	credentials.options = o
	if credentials.Users, err = LoadUsers(o.UsersFile); err != nil || o.TLSDirectory == "" {
		return credentials, err
	}
	loaded, err := loadHostTLS(o.TLSDirectory)
	if err != nil {
		return credentials, err
	}
	current := new(atomic.Pointer[hostTLS])
	current.Store(loaded)
	credentials.hostTLS = current
	credentials.PeerTLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return current.Load().peer, nil }}
	if !o.PlaintextClients {
		credentials.ClientTLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return current.Load().client, nil }}
	}
	return credentials, nil
}

// Reload reads the files again, and changes nothing unless all are valid. Established TLS
// connections stay open. Calls must not be concurrent.
func (c ServerCredentials) Reload() (err error) {
	var accounts map[string]account
	if c.Users != nil {
		if accounts, err = readAccounts(c.options.UsersFile); err != nil {
			return err
		}
	}
	if c.hostTLS != nil {
		loaded, err := loadHostTLS(c.options.TLSDirectory)
		if err != nil {
			return err
		}
		// Peers would refuse a certificate that was copied from another host.
		previous, next := c.hostTLS.Load().peer.Certificates[0].Leaf, loaded.peer.Certificates[0].Leaf
		if err := next.VerifyHostname(c.options.AdvertisedHost); err != nil && previous.VerifyHostname(c.options.AdvertisedHost) == nil {
			return fmt.Errorf("certificate in %s: %w", c.options.TLSDirectory, err)
		}
		c.hostTLS.Store(loaded)
	}
	if c.Users != nil {
		c.Users.replaceAccounts(accounts)
	}
	return nil
}

// GetExpiry returns when the host's certificate or one of its issuers expires, or the zero time without TLS.
// isNear is true in the last 30 days, or the last quarter of a shorter validity.
func (c ServerCredentials) GetExpiry(now time.Time) (expiresAt time.Time, isNear bool) {
	if c.hostTLS == nil {
		return time.Time{}, false
	}
	certificate := c.hostTLS.Load().firstToExpire
	return certificate.NotAfter, certificate.NotAfter.Sub(now) < min(expiryWarningPeriod, certificate.NotAfter.Sub(certificate.NotBefore)/4)
}

func loadHostTLS(directory string) (*hostTLS, error) {
	pool, err := loadAuthorityPool(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	certificate, chain, err := loadHostCertificate(directory, pool)
	if err != nil {
		return nil, fmt.Errorf("certificate in %s: %w", directory, err)
	}
	// Small initial records help browsers, and cost Raft and bulk streams system calls.
	client := &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}
	peer := client.Clone()
	peer.RootCAs, peer.ClientCAs, peer.ClientAuth, peer.MinVersion = pool, pool, tls.RequireAndVerifyClientCert, tls.VersionTLS13
	firstToExpire := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return &hostTLS{client: client, peer: peer, firstToExpire: firstToExpire}, nil
}

// loadHostCertificate also verifies the certificate, so that an expired or
// foreign one fails now instead of in every handshake.
func loadHostCertificate(directory string, roots *x509.CertPool) (certificate tls.Certificate, chain []*x509.Certificate, err error) {
	if certificate, err = loadKeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName)); err != nil {
		return certificate, nil, err
	}
	intermediates := x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return certificate, nil, err
		}
		intermediates.AddCert(intermediate)
	}
	// Verify accepts any one of its usages, and a host both accepts and dials its peers.
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}})
		if err != nil {
			return certificate, nil, fmt.Errorf("verify for %v: %w", usage, err)
		}
		chain = chains[0]
	}
	return certificate, chain, nil
}

// ListenForClients opens a client or HTTP port. Off loopback it requires users.
// The caller applies ClientTLS.
func (c ServerCredentials) ListenForClients(address string) (net.Listener, error) {
	return listenGuarded(address, c.Users != nil, "--users-file (see 'slotkv users --help')")
}

// ListenForPeers opens a peer port. It requires mutual TLS off loopback, and also
// with users, because a peer has more rights than any user. The caller applies PeerTLS.
func (c ServerCredentials) ListenForPeers(address string) (net.Listener, error) {
	if c.Users != nil && c.PeerTLS == nil {
		return nil, fmt.Errorf("--users-file requires --tls-dir, which authenticates the callers of the peer port %s "+
			"(see 'slotkv certs --help'); add --plaintext-clients to keep clients without TLS", address)
	}
	return listenGuarded(address, c.PeerTLS != nil, "--tls-dir (see 'slotkv certs --help')")
}

func listenGuarded(address string, hasCredentials bool, requirement string) (net.Listener, error) {
	// Binding the resolved address prevents a name from resolving differently after the check.
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	if !hasCredentials && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %q is not a loopback address, which requires %s", address, requirement)
	}
	return net.Listen("tcp", resolved.String())
}
