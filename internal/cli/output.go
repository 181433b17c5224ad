package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// addJSONFlag defines --json, which printReport reads.
func addJSONFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("json", false, "print the report as JSON")
}

func isJSONOutput(cmd *cobra.Command) bool {
	isJSON, err := cmd.Flags().GetBool("json")
	return err == nil && isJSON
}

// printReport writes report as JSON under --json and otherwise calls
// writeText, whose tab-separated columns are aligned.
func printReport(cmd *cobra.Command, report any, writeText func(io.Writer)) error {
	if isJSONOutput(cmd) {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}
