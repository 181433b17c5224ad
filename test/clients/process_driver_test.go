//go:build extended

package clients

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// processDriver controls a client program through its standard input and output.
type processDriver struct {
	t       *testing.T
	process *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
	errors  strings.Builder
	// hasTimedOut tells a kill by killAfterTimeout from one by the kernel.
	hasTimedOut atomic.Bool
}

func (d *processDriver) killAfterTimeout() *time.Timer {
	return time.AfterFunc(clustertest.WaitTimeout, func() {
		d.hasTimedOut.Store(true)
		_ = d.process.Process.Kill()
	})
}

func startProcessDriver(t *testing.T, program string, args ...string) *processDriver {
	d := &processDriver{t: t, process: exec.CommandContext(t.Context(), program, args...)}
	output, err := d.process.StdoutPipe()
	require.NoError(t, err)
	d.output, d.process.Stderr = bufio.NewReader(output), &d.errors
	d.input, err = d.process.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, d.process.Start())
	return d
}

// exchangeLine sends words as one line, and returns the line that answers it.
func (d *processDriver) exchangeLine(words ...any) string {
	defer d.killAfterTimeout().Stop()
	_, writeErr := fmt.Fprintln(d.input, words...)
	line, err := d.output.ReadString('\n')
	if writeErr != nil || err != nil {
		d.t.Fatalf("the client has exited: %v", d.stop())
	}
	return strings.TrimSpace(line)
}

func (d *processDriver) tolerateFaults() { d.exchangeLine() }

func (d *processDriver) stop() error {
	_ = d.input.Close()
	// A program that waits for a lost job never ends.
	defer d.killAfterTimeout().Stop()
	if err := d.process.Wait(); d.hasTimedOut.Load() {
		return fmt.Errorf("the client %v hung for %v, and was killed: %s", d.process.Args, clustertest.WaitTimeout, &d.errors)
	} else if err != nil {
		return fmt.Errorf("%w: %s", err, &d.errors)
	}
	d.t.Log(&d.errors)
	return nil
}

func startNodeDriver(t *testing.T, args []string, seed string) driver {
	return startProcessDriver(t, "node", slices.Concat(args, []string{seed}, counterKeys)...)
}
