package auth

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReloadEndsOnlyTheSessionsOfRemovedCredentials(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users.toml")
	adminPassword, err := SetUser(path, "admin", RoleOperator)
	require.NoError(t, err)
	oldPassword, err := SetUser(path, "game", RoleApplication)
	require.NoError(t, err)
	credentials, err := ServerOptions{UsersFile: path}.Load()
	require.NoError(t, err)
	_, adminSession := credentials.Users.OpenSession("admin", adminPassword)
	_, oldSession := credentials.Users.OpenSession("game", oldPassword)

	newPassword, err := StartRotation(path, "game")
	require.NoError(t, err)
	_, err = StartRotation(path, "game")
	require.ErrorContains(t, err, "already has two passwords")
	require.Equal(t, RoleNone, credentials.Users.Authenticate("game", newPassword))
	require.NoError(t, credentials.Reload())
	role, newSession := credentials.Users.OpenSession("game", newPassword)
	require.Equal(t, RoleApplication, role)
	require.Equal(t, RoleApplication, credentials.Users.Authenticate("game", oldPassword))
	require.NoError(t, oldSession.Err())

	require.NoError(t, FinishRotation(path, "game"))
	require.NoError(t, credentials.Reload())
	require.Equal(t, RoleNone, credentials.Users.Authenticate("game", oldPassword))
	require.Error(t, oldSession.Err())
	require.NoError(t, newSession.Err())

	require.NoError(t, RemoveUser(path, "game"))
	require.ErrorContains(t, RemoveUser(path, "game"), `no user "game"`)
	require.ErrorContains(t, RemoveUser(path, "admin"), "the only one")
	require.NoError(t, credentials.Reload())
	require.Error(t, newSession.Err())
	require.NoError(t, adminSession.Err())

	require.NoError(t, editUser(path, "admin", func(file *usersFile, index int) error {
		file.Users[index].Role = RoleReadOnly.String()
		return nil
	}))
	require.NoError(t, credentials.Reload())
	require.Error(t, adminSession.Err())
	require.Equal(t, RoleReadOnly, credentials.Users.Authenticate("admin", adminPassword))
}

func TestReloadWithTheCertificateOfAnotherHostChangesNothing(t *testing.T) {
	directory := t.TempDir()
	usersPath, hostDirectory := filepath.Join(directory, "users.toml"), GetHostDirectory(directory, "db1")
	password, err := SetUser(usersPath, "game", RoleApplication)
	require.NoError(t, err)
	require.NoError(t, IssueCertificates(directory, []string{"db1", "db2"}, time.Hour))
	credentials, err := ServerOptions{UsersFile: usersPath, TLSDirectory: hostDirectory, AdvertisedHost: "db1"}.Load()
	require.NoError(t, err)

	_, err = SetUser(usersPath, "game", RoleApplication)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(hostDirectory))
	require.NoError(t, os.Rename(GetHostDirectory(directory, "db2"), hostDirectory))
	require.ErrorContains(t, credentials.Reload(), "valid for db2, not db1")
	require.Equal(t, RoleApplication, credentials.Users.Authenticate("game", password))
}

func TestExpiryIsThatOfTheFirstCertificateInTheChain(t *testing.T) {
	const day = 24 * time.Hour
	for validity, expectedWarningAge := range map[time.Duration]time.Duration{
		730 * day: 700 * day, 8 * day: 6 * day, 2 * authorityValidity: authorityValidity - expiryWarningPeriod,
	} {
		directory := t.TempDir()
		require.NoError(t, IssueCertificates(directory, []string{"db1"}, validity))
		credentials, err := ServerOptions{TLSDirectory: GetHostDirectory(directory, "db1")}.Load()
		require.NoError(t, err)
		_, isNear := credentials.GetExpiry(time.Now().Add(expectedWarningAge - day))
		require.False(t, isNear, validity)
		_, isNear = credentials.GetExpiry(time.Now().Add(expectedWarningAge + day))
		require.True(t, isNear, validity)
	}
}

func TestCredentialFilesMayHaveByteOrderMarks(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, IssueCertificates(directory, []string{"db1"}, time.Hour))
	hostDirectory, passwordPath := GetHostDirectory(directory, "db1"), filepath.Join(directory, "password")
	for name, prefix := range map[string]string{AuthorityFileName: "\uFEFF# appended\n\uFEFF", certificateFileName: "\uFEFF", keyFileName: "\uFEFF"} {
		content, err := os.ReadFile(filepath.Join(hostDirectory, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(hostDirectory, name), append([]byte(prefix), content...), secretFileMode))
	}
	_, err := ServerOptions{TLSDirectory: hostDirectory}.Load()
	require.NoError(t, err)
	for _, content := range []string{"\uFEFFab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00"} {
		require.NoError(t, os.WriteFile(passwordPath, []byte(content), secretFileMode))
		client, err := ClientOptions{PasswordFile: passwordPath, AuthorityFile: filepath.Join(hostDirectory, AuthorityFileName)}.Load()
		require.NoError(t, err)
		require.Equal(t, "ab", client.Password)
	}
}

func TestReloadRefusesFilesThatPeersWouldNotAccept(t *testing.T) {
	for expected, damage := range map[string]func(t *testing.T, directory, hostDirectory string){
		"incompatible key usage": func(t *testing.T, directory, hostDirectory string) {
			authority, err := openAuthority(directory)
			require.NoError(t, err)
			template := newTemplate("db1", time.Hour)
			template.DNSNames, template.ExtKeyUsage = []string{"db1"}, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
			require.NoError(t, writeKeyPair(filepath.Join(hostDirectory, certificateFileName), filepath.Join(hostDirectory, keyFileName), template, &authority))
		},
		"2 certificates, of which 1 are complete": func(t *testing.T, _, hostDirectory string) {
			path := filepath.Join(hostDirectory, AuthorityFileName)
			encoded, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, append(encoded, encoded[:len(encoded)/2]...), 0o600))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, IssueCertificates(directory, []string{"db1"}, time.Hour))
			credentials, err := ServerOptions{TLSDirectory: GetHostDirectory(directory, "db1"), AdvertisedHost: "db1"}.Load()
			require.NoError(t, err)
			damage(t, directory, GetHostDirectory(directory, "db1"))
			require.ErrorContains(t, credentials.Reload(), expected)
		})
	}
}
