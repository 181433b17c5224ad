package localcluster

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
)

func TestReadinessProbesUseNoTLSForPlaintextClients(t *testing.T) {
	cluster := &Cluster{Manifest: &Manifest{}, Credentials: auth.ClientCredentials{TLS: &tls.Config{}, Password: "password"}}
	require.NotNil(t, cluster.newClient([]string{"127.0.0.1:1"}).Credentials.TLS)
	cluster.NodeArgs = []string{"--plaintext-clients"}
	require.Equal(t, auth.ClientCredentials{Password: "password"}, cluster.newClient([]string{"127.0.0.1:1"}).Credentials)
}
