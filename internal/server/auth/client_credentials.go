package auth

import (
	"crypto/tls"
	"fmt"
	"os"
	"strings"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// PasswordVariable is the environment variable that holds a client's password.
const PasswordVariable = "SLOTKV_PASSWORD"

// ClientOptions names the credentials of a command line client. A password is
// never a flag value, because other users can read a process's arguments.
type ClientOptions struct {
	User          string
	PasswordFile  string
	AuthorityFile string
}

// ClientCredentials is what a client needs to connect. The zero value connects
// in plaintext without authenticating.
type ClientCredentials struct {
	User     string
	Password string
	TLS      *tls.Config
}

// Load reads the files that o names. Without PasswordFile it uses PasswordVariable.
func (o ClientOptions) Load() (ClientCredentials, error) {
	credentials := ClientCredentials{User: o.User, Password: os.Getenv(PasswordVariable)}
	if o.PasswordFile != "" {
		content, err := fsutil.ReadTextFile(o.PasswordFile)
		if err != nil {
			return ClientCredentials{}, fmt.Errorf("read password file: %w", err)
		}
		credentials.Password = strings.TrimRight(string(content), "\r\n")
	}
	if o.User != "" && credentials.Password == "" {
		return ClientCredentials{}, fmt.Errorf("user %q has no password: set --password-file or %s", o.User, PasswordVariable)
	}
	if o.AuthorityFile != "" {
		pool, err := loadAuthorityPool(o.AuthorityFile)
		if err != nil {
			return ClientCredentials{}, err
		}
		credentials.TLS = &tls.Config{RootCAs: pool, MinVersion: tls.VersionTLS12}
	}
	return credentials, nil
}
