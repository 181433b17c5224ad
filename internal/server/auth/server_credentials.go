package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
)

// ServerOptions names the credential files of a node or controller. The zero
// value has no credentials, which confines the process to loopback.
type ServerOptions struct {
	UsersFile    string
	TLSDirectory string
	// PlaintextClients keeps the client and HTTP ports unencrypted although TLSDirectory is set.
	PlaintextClients bool
}

// ServerCredentials secures the ports of one process. Every field may be nil.
type ServerCredentials struct {
	Users *Users
	// ClientTLS is for the client and HTTP ports.
	ClientTLS *tls.Config
	// PeerTLS is for both ends of peer connections, and verifies both.
	PeerTLS *tls.Config
}

// Load reads and validates the files that o names.
func (o ServerOptions) Load() (credentials ServerCredentials, err error) {
	if credentials.Users, err = LoadUsers(o.UsersFile); err != nil || o.TLSDirectory == "" {
		return credentials, err
	}
	pool, err := loadAuthorityPool(filepath.Join(o.TLSDirectory, AuthorityFileName))
	if err != nil {
		return credentials, err
	}
	certificate, err := loadHostCertificate(o.TLSDirectory, pool)
	if err != nil {
		return credentials, fmt.Errorf("certificate in %s: %w", o.TLSDirectory, err)
	}
	certificates := []tls.Certificate{certificate}
	credentials.PeerTLS = &tls.Config{
		Certificates: certificates,
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		MinVersion:   tls.VersionTLS13,
		// Small initial records help browsers, and cost Raft and bulk streams system calls.
		DynamicRecordSizingDisabled: true,
	}
	if !o.PlaintextClients {
		credentials.ClientTLS = &tls.Config{Certificates: certificates, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}
	}
	return credentials, nil
}

// loadHostCertificate also verifies the certificate, so that an expired or
// foreign one fails at startup instead of in every handshake.
func loadHostCertificate(directory string, roots *x509.CertPool) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName))
	if err != nil {
		return certificate, err
	}
	intermediates := x509.NewCertPool()
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return certificate, err
		}
		intermediates.AddCert(intermediate)
	}
	_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates})
	return certificate, err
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
