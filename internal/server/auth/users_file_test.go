package auth

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

func TestPasswordsAreSaltedExceptInAFileOfRelease050(t *testing.T) {
	const oldFile = "version = 1\n[[users]]\nname = 'old'\nrole = 'operator'\npassword_sha256 = '%x'\n"
	for _, isOld := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "users.toml")
		if isOld {
			require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, oldFile, HashPassword("secret")), secretFileMode))
		}
		first, err := SetUser(path, "game", RoleApplication)
		require.NoError(t, err)
		second, err := StartRotation(path, "game")
		require.NoError(t, err)
		users, err := LoadUsers(path)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, isOld, strings.Contains(string(content), "version = 1"))
		require.Equal(t, isOld, users.Authenticate("old", "secret") == RoleOperator)
		for _, password := range []string{first, second} {
			require.Equal(t, RoleApplication, users.Authenticate("game", password))
			require.Equal(t, isOld, strings.Contains(string(content), fmt.Sprintf("%x", HashPassword(password))))
		}
	}
}
