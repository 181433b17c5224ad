package auth

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/google/renameio/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// AuthorityFileName is the authority's certificate, which is all that a client needs.
const AuthorityFileName = "ca.pem"

const (
	authorityKeyFileName = "ca-key.pem"
	certificateFileName  = "cert.pem"
	keyFileName          = "key.pem"

	secretFileMode      = 0o600
	publicFileMode      = 0o644
	secretDirectoryMode = 0o700

	authorityValidity = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for machines whose clocks are behind.
	clockSkewAllowance = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?$`)

// GetHostDirectory returns where IssueCertificates puts the files of host.
func GetHostDirectory(directory, host string) string {
	return filepath.Join(directory, "hosts", host)
}

// IssueCertificates issues a certificate for each host, a DNS name or an IP
// address. It creates the authority in directory unless one is there, so a
// later call adds hosts or renews their certificates.
func IssueCertificates(directory string, hosts []string, validity time.Duration) error {
	if validity <= 0 {
		return fmt.Errorf("certificate validity %s is not positive", validity)
	}
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("host %q is neither a DNS name nor an IP address", host)
		}
	}
	authority, err := openAuthority(directory)
	if err != nil {
		return fmt.Errorf("certificate authority in %s: %w", directory, err)
	}
	for _, host := range hosts {
		if err := issueHostCertificate(GetHostDirectory(directory, host), host, validity, &authority); err != nil {
			return fmt.Errorf("certificate of host %s: %w", host, err)
		}
	}
	return nil
}

func openAuthority(directory string) (tls.Certificate, error) {
	certificatePath, keyPath := filepath.Join(directory, AuthorityFileName), filepath.Join(directory, authorityKeyFileName)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		template := newTemplate("slotkv cluster authority", authorityValidity)
		template.IsCA, template.MaxPathLenZero = true, true
		template.KeyUsage = x509.KeyUsageCertSign
		if err := writeKeyPair(certificatePath, keyPath, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	return loadKeyPair(certificatePath, keyPath)
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := fsutil.ReadTextFile(certificatePath)
	key, keyErr := fsutil.ReadTextFile(keyPath)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func issueHostCertificate(directory, host string, validity time.Duration, authority *tls.Certificate) error {
	template := newTemplate(host, validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host}
	}
	if err := writeKeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName), template, authority); err != nil {
		return err
	}
	return writePEM(filepath.Join(directory, AuthorityFileName), "CERTIFICATE", authority.Leaf.Raw, publicFileMode)
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(validity),
		BasicConstraintsValid: true,
	}
}

// writeKeyPair generates a key and its certificate, self-signed if issuer is nil.
func writeKeyPair(certificatePath, keyPath string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encodedCertificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(keyPath), secretDirectoryMode); err != nil {
		return err
	}
	// The key comes first, so that a certificate never exists without a key.
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey, secretFileMode); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", encodedCertificate, publicFileMode)
}

func writePEM(path, blockType string, content []byte, mode fs.FileMode) error {
	return renameio.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), mode)
}

func loadAuthorityPool(path string) (*x509.CertPool, error) {
	encoded, err := fsutil.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate authority: %w", err)
	}
	// AppendCertsFromPEM would skip a damaged certificate without an error.
	pool, parsedCount := x509.NewCertPool(), 0
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			pool.AddCert(certificate)
			parsedCount++
		}
	}
	if parsedCount == 0 {
		return nil, fmt.Errorf("certificate authority file %s holds no PEM certificate", path)
	}
	if count := bytes.Count(encoded, []byte("-----BEGIN CERTIFICATE-----")); count > parsedCount {
		return nil, fmt.Errorf("certificate authority file %s has %d certificates, of which %d are complete", path, count, parsedCount)
	}
	return pool, nil
}
