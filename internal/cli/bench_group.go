package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/slotkv/slotkv/internal/tools/bench"
)

func addClientGroupFlags(cmd *cobra.Command) func(*bench.Config) error {
	flags := cmd.Flags()
	clientCount := flags.Int("clients", 1, "number of bench processes that share --players and --rate; see 'slotkv bench merge'")
	clientIndex := flags.Int("client-index", 0, "this process's index among --clients")
	groupCount := flags.Int("slot-groups", 1, "each client uses one of this many slot ranges, and connects only to its shards")
	startSeconds := flags.Int64("start-at", 0, "Unix time at which the warm-up starts, once the load is done")
	return func(config *bench.Config) error {
		config.ClientCount, config.ClientIndex, config.SlotGroupCount = *clientCount, *clientIndex, *groupCount
		if *startSeconds != 0 {
			config.StartAt = time.Unix(*startSeconds, 0)
		}
		return nil
	}
}

func readMergedReport(paths []string) (*bench.Report, error) {
	var reports []*bench.Report
	for _, path := range paths {
		report, err := bench.ReadReport(path)
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return bench.MergeReports(reports)
}

func newBenchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Combine the --json reports of clients that ran together",
		Long:  "Combine the --json reports of clients that ran together. The exit code is non-zero if one failed or is missing.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			report, err := readMergedReport(paths)
			if err != nil {
				return err
			}
			return printBenchReport(cmd, report)
		},
	}
	addJSONFlag(cmd)
	return cmd
}

func newBenchPlotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plot REPORT.json... --output FILE.svg",
		Short: "Draw latency, throughput and migrations over time",
		Args:  cobra.MinimumNArgs(1),
	}
	outputPath := cmd.Flags().String("output", "", "SVG file to write")
	title := cmd.Flags().String("title", "", "caption (default: server and workload)")
	requireFlags(cmd, "output")
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		report, err := readMergedReport(paths)
		if err != nil {
			return err
		}
		if err := os.WriteFile(*outputPath, report.RenderPlot(*title), 0o644); err != nil {
			return fmt.Errorf("--output: %w", err)
		}
		return nil
	}
	return cmd
}
