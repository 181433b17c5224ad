package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func loadTestConfiguration(t *testing.T, content string, args ...string) (*pflag.FlagSet, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	cmd := newNodeCommand()
	correctFlagSyntax(cmd)
	flags := cmd.Flags()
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

func TestValuesAreReadAsPeopleWriteThem(t *testing.T) {
	for _, test := range []struct{ name, text, expected string }{
		{"shard", "010", "10"}, {"shard", " 08 ", "8"}, {"shard", "000", "0"}, {"memory", " 1.5 GiB", "1.5 GiB"},
		{"controllers", "a:1, b:1 ,\tc:1,", "[a:1,b:1,c:1]"}, {"controllers", "a:1\r\nb:1", "[a:1,b:1]"},
	} {
		requireValue := func(t *testing.T, content string, args ...string) {
			flags, err := loadTestConfiguration(t, content, args...)
			require.NoError(t, err)
			require.Equal(t, test.expected, flags.Lookup(test.name).Value.String(), test.text)
		}
		t.Run(test.name, func(t *testing.T) {
			requireValue(t, "", "--"+test.name, test.text)
			requireValue(t, fmt.Sprintf("%s = %q", test.name, test.text))
			t.Setenv("SLOTKV_"+strings.ToUpper(test.name), test.text)
			requireValue(t, "")
		})
	}
}

func TestSubcommandsShareTheFlagSyntax(t *testing.T) {
	for expected, args := range map[string][]string{
		`--seed "b" is not`: {"migrate", "--slots", "1", "--to", "09", "--seed", "a:1, b"},
		"expected a number": {"rebalance", "auto", "on", "--threshold", "NaN"},
		"is ambiguous":      {"settings", "--max-move-size", "1,5GB"},
	} {
		var output strings.Builder
		require.Equal(t, 1, Execute(t.Context(), args, &output, &output))
		require.Contains(t, output.String(), expected)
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
		"memory = '1,5GiB'":             `node.toml:1: key "memory": invalid argument "1,5GiB" for "--memory" flag: the comma in size`,
		"zone = ['a', 'b']":             `node.toml:1: key "zone" takes one value`,
		"zone =":                        `node.toml:1: invalid TOML`,
	} {
		_, err := loadTestConfiguration(t, content)
		require.ErrorContains(t, err, expected)
	}
}
