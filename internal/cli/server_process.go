package cli

import (
	"fmt"
	"log/slog"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/base/logqueue"
	"github.com/slotkv/slotkv/internal/node"
)

// logFlushTimeout bounds the wait for the reader of the log before the process ends.
const logFlushTimeout = time.Second

// bindProcessFlags adds the flags that `node` and `controller` share.
func bindProcessFlags(cmd *cobra.Command, config *node.ProcessConfig) {
	flags := cmd.Flags()
	flags.StringVar(&config.Directory, "dir", "", "data directory")
	flags.StringSliceVar(&config.Controllers, "controllers", nil, "advertised addresses of all controllers")
	flags.StringVar(&config.ClusterName, "cluster-name", "slotkv", "name that all processes of the cluster share")
	flags.StringVar(&config.Machine, "machine", "", "name of the machine, which gets no majority of a shard if there are three (default: the advertised host)")
	flags.StringVar(&config.Zone, "zone", "", "name of the zone, which gets no majority of a shard if there are three")
	flags.StringVar(&config.HTTPListen, "http-listen", "", "address of the monitoring endpoints (default none)")
	flags.StringVar(&config.Credentials.UsersFile, "users-file", "", "file written by 'slotkv users set'; clients must then authenticate")
	flags.StringVar(&config.Credentials.TLSDirectory, "tls-dir", "", "this host's directory written by 'slotkv certs'; enables TLS on every port")
	flags.BoolVar(&config.Credentials.PlaintextClients, "plaintext-clients", false, "with --tls-dir, leave the client and HTTP ports unencrypted")
	requireFlags(cmd, "dir", "controllers")
	bindServerFlags(cmd, config)
}

// bindServerFlags adds the flags that set config.Logger and config.FlushLog, and makes all flags of cmd
// settable from the environment and a config file.
func bindServerFlags(cmd *cobra.Command, config *node.ProcessConfig) {
	var logLevel slog.Level
	var isJSONLog bool
	flags := cmd.Flags()
	flags.String(configFlag, "", "TOML file whose keys are the names of these flags")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.Func("log-format", "text or json (default text)", func(format string) error {
		if isJSONLog = strings.EqualFold(format, "json"); !isJSONLog && !strings.EqualFold(format, "text") {
			return fmt.Errorf("format %q is neither text nor json", format)
		}
		return nil
	})
	cmd.Args = cobra.NoArgs
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := loadConfiguration(flags); err != nil {
			return err
		}
		// The process outlives the reader of its log, and does not wait for it.
		signal.Ignore(syscall.SIGPIPE)
		queue, options := logqueue.NewWriter(), &slog.HandlerOptions{Level: logLevel}
		if config.Logger = slog.New(slog.NewTextHandler(queue, options)); isJSONLog {
			config.Logger = slog.New(slog.NewJSONHandler(queue, options))
		}
		slog.SetDefault(config.Logger)
		config.FlushLog = func() { queue.Flush(logFlushTimeout) }
		go queue.Run(cmd.ErrOrStderr(), func(lineCount int64) {
			config.Logger.Error("dropped log lines, because standard error was not read", "line_count", lineCount)
		})
		return nil
	}
}
