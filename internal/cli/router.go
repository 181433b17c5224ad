package cli

import (
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/node"
	"github.com/slotkv/slotkv/internal/operator/process"
	"github.com/slotkv/slotkv/internal/router"
	"github.com/slotkv/slotkv/internal/server"
	"github.com/slotkv/slotkv/internal/shardclient"
)

const (
	minRouterTimeout     = 100 * time.Millisecond
	minRouterMemoryBytes = 16 << 20
)

func newRouterCommand() *cobra.Command {
	config := router.ProcessConfig{Config: router.Config{ClientMemoryBytes: router.DefaultClientMemoryBytes}}
	var logging node.ProcessConfig
	cmd := &cobra.Command{
		Use:   "router",
		Short: "Give applications one endpoint that hides cutovers and failovers",
		RunE: func(cmd *cobra.Command, _ []string) error {
			defer logging.FlushLog()
			err := validateRouterConfig(&config.Config)
			if err != nil {
				return err
			}
			config.Logger, config.RecordSuccessor = logging.Logger, process.RecordSuccessor
			return router.Run(cmd.Context(), config)
		},
	}
	bindServerFlags(cmd, &logging)
	addClientCredentialFlags(cmd, &config.NodeCredentials)
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Shards.Seeds, "seed", nil, "client address HOST:PORT of any node; separate alternatives by commas")
	flags.StringVar(&config.Listen, "listen", "127.0.0.1:6400", "address for clients")
	flags.StringVar(&config.Advertise, "advertise", "",
		"address that cluster clients are told to use (default: the one that they have reached)")
	flags.StringVar(&config.Shards.Zone, "zone", "", "zone whose replicas are preferred for reads")
	flags.DurationVar(&config.RequestTimeout, "request-timeout", shardclient.DefaultTimeout,
		"time after which a request gets an error; keep it below the clients' timeouts")
	flags.DurationVar(&config.StopGracePeriod, "stop-grace-period", router.DefaultStopGracePeriod,
		"time for which open watches and transactions are served after SIGTERM; the exit can take 5s more")
	flags.DurationVar(&config.SlowThreshold, "slowlog-threshold", server.DefaultSlowThreshold,
		"latency from which a request enters SLOWLOG; negative disables it")
	flags.IntVar(&config.MaxClients, "max-clients", 0, "limit on client connections (default 100000, if the limit on open files allows)")
	flags.Var((*byteSize)(&config.ClientMemoryBytes), "client-memory", "memory budget for requests and replies")
	flags.StringVar(&config.Credentials.TLSDirectory, "tls-dir", "",
		"directory written by 'slotkv certs'; enables TLS on the router's own ports")
	flags.StringVar(&config.HTTPListen, "http-listen", "", "address of the monitoring endpoints (default none)")
	flags.StringVar(&config.Credentials.UsersFile, "users-file", "", "users of the monitoring endpoints; the nodes check those of clients")
	requireFlags(cmd, "seed")
	return cmd
}

func validateRouterConfig(config *router.Config) error {
	host, portText, _ := net.SplitHostPort(config.Advertise) // An invalid address has neither part.
	port, portErr := strconv.ParseUint(portText, 10, 16)
	switch {
	case config.Advertise != "" && (host == "" || port == 0 || portErr != nil):
		return fmt.Errorf("--advertise %q is not HOST:PORT", config.Advertise)
	case config.RequestTimeout < minRouterTimeout:
		return fmt.Errorf("--request-timeout is %v, expected at least %v", config.RequestTimeout, minRouterTimeout)
	case config.StopGracePeriod < 0:
		return fmt.Errorf("--stop-grace-period is %v, expected a positive duration", config.StopGracePeriod)
	case config.MaxClients < 0:
		return fmt.Errorf("--max-clients is %d, expected a positive number", config.MaxClients)
	case config.ClientMemoryBytes < minRouterMemoryBytes:
		return fmt.Errorf("--client-memory is %d bytes, expected at least %d", config.ClientMemoryBytes, minRouterMemoryBytes)
	default:
		return validateSeeds(config.Shards.Seeds)
	}
}
