//go:build extended

package clients

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// nodeDriver controls node/counters.js through its standard input and output.
type nodeDriver struct {
	t       *testing.T
	process *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
	errors  strings.Builder
}

func (d *nodeDriver) tolerateFaults() {
	_, err := fmt.Fprintln(d.input)
	require.NoError(d.t, err)
	_, err = d.output.ReadString('\n')
	require.NoError(d.t, err)
}

func (d *nodeDriver) stop() error {
	_ = d.input.Close()
	if err := d.process.Wait(); err != nil {
		return fmt.Errorf("%w: %s", err, &d.errors)
	}
	return nil
}

func TestNodeClients(t *testing.T) {
	npm := exec.Command("npm", "ci", "--no-audit", "--no-fund")
	npm.Dir = "node"
	output, err := npm.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, library := range []string{"ioredis", "node-redis"} {
		t.Run(library, func(t *testing.T) {
			runScenario(t, func(seed string) driver {
				d := &nodeDriver{t: t, process: exec.CommandContext(t.Context(), "node", append([]string{"node/counters.js", library, seed}, counterKeys...)...)}
				output, err := d.process.StdoutPipe()
				require.NoError(t, err)
				d.output, d.process.Stderr = bufio.NewReader(output), &d.errors
				d.input, err = d.process.StdinPipe()
				require.NoError(t, err)
				require.NoError(t, d.process.Start())
				return d
			})
		})
	}
}
