package auth

import (
	"crypto/sha256"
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

func TestLibraryOfAUserOutlastsANewPassword(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	_, err := SetUser(path, "game", RoleApplication)
	require.NoError(t, err)
	require.ErrorContains(t, SetLibrary(path, "game", "php"), `library "php" is unknown`)
	require.NoError(t, SetLibrary(path, "game", "phpredis"))
	_, err = SetUser(path, "game", RoleApplication)
	require.NoError(t, err)
	users, err := LoadUsers(path)
	require.NoError(t, err)
	require.Equal(t, "phpredis", users.GetLibrary("game"))
}

func TestDigestWithoutALibraryIsThatOfRelease040(t *testing.T) {
	type oldAccount struct {
		role           Role
		passwordHashes [2][sha256.Size]byte
	}
	hashes := [2][sha256.Size]byte{{1}, {2}}
	expected := fmt.Sprint(map[string]oldAccount{"game": {RoleOperator, hashes}})
	require.Equal(t, expected, fmt.Sprint(map[string]account{"game": {role: RoleOperator, passwordHashes: hashes}}))
}
