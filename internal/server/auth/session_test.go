package auth

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/command"
)

func TestPublishedUsersReplaceAllButTheLocalOnes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	passwords := map[string]string{}
	for _, name := range []string{"admin", "removed", "rescue"} {
		var err error
		passwords[name], err = SetUser(path, name, RoleOperator)
		require.NoError(t, err)
	}
	require.NoError(t, editUser(path, "rescue", func(file *usersFile, index int) error {
		file.Users[index].IsLocal = true
		return nil
	}))
	credentials, err := ServerOptions{UsersFile: path}.Load()
	require.NoError(t, err)
	records, err := ReadPublishableUsers(path, ClientCredentials{User: "rescue", Password: passwords["rescue"]})
	require.NoError(t, err)
	require.Len(t, records, 2)
	users := credentials.Users
	adopt := func(version uint64, published catalog.UserList) bool {
		change := catalog.Users.NewChange(nil, published)
		return users.AdoptCatalog(catalog.Catalog{change.Section: {Version: version, Value: change.Value}})
	}
	requireValid := func(expected ...string) {
		t.Helper()
		var valid []string
		for name, password := range passwords {
			if session := users.OpenSession(name, password); session != nil {
				require.NoError(t, session.GetAccount().Validity.Err())
				valid = append(valid, name)
			}
		}
		require.ElementsMatch(t, expected, valid)
	}
	require.True(t, adopt(2, records[:1]))
	require.False(t, adopt(1, records))
	requireValid("admin", "rescue")
	require.False(t, users.IsFileChangeIgnored())
	require.NoError(t, SetRules(path, "removed", "+get"))
	require.NoError(t, credentials.Reload())
	require.True(t, users.IsFileChangeIgnored())
	requireValid("admin", "rescue")
	require.True(t, adopt(3, catalog.UserList{}))
	requireValid("admin", "removed", "rescue")
	require.False(t, users.IsFileChangeIgnored())
}

// Release 0.4.0 refuses unknown keys, and reads the same file during an upgrade.
func TestUserWithoutRulesAddsNoKeyToTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	_, err := SetUser(path, "game", RoleApplication)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Regexp(t, `^version = 1\s+\[\[users]]\nname = .*\nrole = .*\npassword_sha256 = .*\n$`, string(content))
}

func BenchmarkAuthorize(b *testing.B) {
	args := bytes.Fields([]byte("hget inventory:{player:1234567} sword"))
	cmd, err := command.Lookup(args)
	require.NoError(b, err)
	for name, rules := range map[string]string{"role": "", "three patterns": "+@all ~chat:* ~guild:* ~inventory:*"} {
		account, err := parseRights(catalog.User{Role: RoleApplication.String(), Rules: rules})
		require.NoError(b, err)
		user := command.Authorizer(NewSession(account))
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				if user.Authorize(cmd, args) != nil {
					b.Fatal("the command is denied")
				}
			}
		})
	}
}

func TestFailedLoginsAreLoggedAtABoundedRateWithoutUnknownNames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	password, err := SetUser(path, "game", RoleMetrics)
	require.NoError(t, err)
	users, err := LoadUsers(path)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		handler := users.LogFailedLogins(slog.New(slog.NewTextHandler(&log, nil)), http.NotFoundHandler())
		logIn := func(name, password string) {
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			request.SetBasicAuth(name, password)
			handler.ServeHTTP(httptest.NewRecorder(), request)
		}
		logIn("game", password)
		require.Empty(t, log.String())
		for range failureLogBurst + 5 {
			logIn(password, "game")
		}
		time.Sleep(time.Second)
		logIn("game", "wrong")
		require.Equal(t, failureLogBurst+1, strings.Count(log.String(), "\n"))
		require.Regexp(t, "user=game client=.* omitted_failures=5", log.String())
		require.NotContains(t, log.String(), password)
	})
}
