package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func loadTestConfiguration(t *testing.T, content string, args ...string) (*pflag.FlagSet, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	flags := newNodeCommand().Flags()
	require.NoError(t, flags.Parse(append(args, "--config", path)))
	return flags, loadConfiguration(flags)
}

func TestFlagsOverrideEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("SLOTKV_ZONE", "environment")
	t.Setenv("SLOTKV_CLUSTER_NAME", "environment")
	flags, err := loadTestConfiguration(t, "zone = 'file'\ncluster-name = 'file'\nmachine = 'file'\n", "--zone", "flag")
	require.NoError(t, err)
	for name, expected := range map[string]string{"zone": "flag", "cluster-name": "environment", "machine": "file"} {
		require.Equal(t, expected, flags.Lookup(name).Value.String())
	}
}

func TestConfigFileSavedOnWindowsReadsLikeACleanOne(t *testing.T) {
	flags, err := loadTestConfiguration(t, "\uFEFF# node\r\nPeer_Listen = \"a:1\"\r\n\r\nCONTROLLERS = [\r\n\"b:1\",\r\n\"c:1\"]\r\nshard = 7")
	require.NoError(t, err)
	for name, expected := range map[string]string{"peer-listen": "a:1", "controllers": "[b:1,c:1]", "shard": "7"} {
		require.Equal(t, expected, flags.Lookup(name).Value.String())
	}
}

func TestConfigFileErrorsNameTheLine(t *testing.T) {
	for content, expected := range map[string]string{
		"zone = 'a'\n\nmemroy = '1GiB'": `node.toml:3: unknown key "memroy"`,
		"\nmemory = 'lots'":             `node.toml:2: key "memory"`,
		"zone = 'a'\nZone = 'b'":        `node.toml:2: key "Zone" is already set on line 1`,
		"\n[node]\nzone = 'a'":          `node.toml:2: unexpected table [node]`,
		"\n\nzone = east\n":             `node.toml:3: invalid TOML`,
		"\nzone = 'east":                `node.toml:2: invalid TOML`,
		"zone =":                        `node.toml:1: invalid TOML`,
	} {
		_, err := loadTestConfiguration(t, content)
		require.ErrorContains(t, err, expected)
	}
}
