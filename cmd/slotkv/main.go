// Command slotkv runs and operates a slotkv cluster.
package main

import (
	"os"

	"github.com/slotkv/slotkv/internal/cli"
)

func main() { os.Exit(cli.ExecuteUntilSignal(os.Args[1:], os.Stdout, os.Stderr)) }
