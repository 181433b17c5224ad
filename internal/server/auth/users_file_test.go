package auth

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentEditsOfTheUsersFileAreAllKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	setUser := func(name string) error {
		_, err := SetUser(path, name, RoleOperator)
		return err
	}
	expected := []string{"kept"}
	require.NoError(t, setUser("kept"))
	require.NoError(t, setUser("revoked"))
	var edits errgroup.Group
	edits.Go(func() error { return RemoveUser(path, "revoked") })
	for index := range 16 {
		name := fmt.Sprint("added", index)
		expected = append(expected, name)
		edits.Go(func() error { return setUser(name) })
	}
	require.NoError(t, edits.Wait())

	file, err := readUsersFile(path)
	require.NoError(t, err)
	var names []string
	for _, record := range file.Users {
		names = append(names, record.Name)
	}
	require.ElementsMatch(t, expected, names)
}
