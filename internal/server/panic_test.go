package server

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
)

// A node that survived a panic would keep its locks and its leadership, and never answer again.
func TestPanicInACommandEndsTheProcess(t *testing.T) {
	const childVariable, message = "SLOTKV_TEST_PANIC_CHILD", "injected command failure"
	if os.Getenv(childVariable) != "" {
		command.Register(&command.Command{
			Name: "panic", Arity: 2, Flags: command.Write, Keys: command.FirstKey,
			Handler: func(*command.Context) error { panic(message) },
		})
		client := startReplicas(t, Config{}, 1, 1).connect()
		client.send("PANIC {b}k")
		select {} // The panic or the test's timeout ends the process.
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout="+testTimeout.String())
	child.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
	output, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "panic: "+message)
	require.NotContains(t, string(output), "test timed out")
}
