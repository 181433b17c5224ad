package node

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A copy of the test binary runs this test twice more: before and after its restart.
func TestRestartKeepsTheRunningBinary(t *testing.T) {
	const stageVariable = "SLOTKV_TEST_RESTART_STAGE"
	switch os.Getenv(stageVariable) {
	case "":
		path := filepath.Join(t.TempDir(), "binary")
		require.NoError(t, exec.Command("cp", os.Args[0], path).Run())
		child := exec.Command(path, "-test.run", "^"+t.Name()+"$", "-test.v")
		child.Env = append(os.Environ(), stageVariable+"=before")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "the same binary has restarted")
	case "before":
		require.NoError(t, os.Remove(os.Args[0]))
		require.NoError(t, os.WriteFile(os.Args[0], []byte("#!/bin/sh\necho another release\n"), 0o700))
		t.Setenv(stageVariable, "after")
		require.NoError(t, restartProcess())
	default:
		t.Log("the same binary has restarted")
	}
}
