package cli

import (
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/node"
)

// bindProcessFlags adds the flags that `node` and `controller` share, and makes all flags of cmd
// settable from the environment and a config file.
func bindProcessFlags(cmd *cobra.Command, config *node.ProcessConfig) {
	var configPath string
	var logOptions logOptions
	flags := cmd.Flags()
	flags.StringVar(&configPath, configFlag, "", "TOML file whose keys are the names of these flags")
	flags.StringVar(&config.Directory, "dir", "", "data directory")
	flags.StringSliceVar(&config.Controllers, "controllers", nil, "advertised addresses of all controllers")
	flags.StringVar(&config.ClusterName, "cluster-name", "slotkv", "name that all processes of the cluster share")
	flags.StringVar(&config.HTTPListen, "http-listen", "", "address of the monitoring endpoints (default none)")
	flags.TextVar(&logOptions.level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.Func("log-format", "text or json (default text)", logOptions.setFormat)
	addServerCredentialFlags(cmd, &config.Credentials)
	requireFlags(cmd, "dir", "controllers")
	cmd.Args = cobra.NoArgs
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := loadConfiguration(flags); err != nil {
			return err
		}
		config.Logger = logOptions.newLogger(cmd.ErrOrStderr())
		return nil
	}
}

type logOptions struct {
	level  slog.Level
	isJSON bool
}

func (o *logOptions) setFormat(format string) error {
	o.isJSON = strings.EqualFold(format, "json")
	if !o.isJSON && !strings.EqualFold(format, "text") {
		return fmt.Errorf("format %q is neither text nor json", format)
	}
	return nil
}

func (o *logOptions) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: o.level}
	if o.isJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
