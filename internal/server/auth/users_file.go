package auth

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

const (
	// unsaltedFileVersion gets no salts when it is edited, because release 0.5.0 must still read it.
	unsaltedFileVersion = 1
	usersFileVersion    = 2
)

type usersFile struct {
	Version int          `toml:"version"`
	Users   []userRecord `toml:"users"`
}

// userRecord stores a fast hash because 20,000 clients may authenticate at
// once. That is safe for the random 130-bit passwords that this package generates.
type userRecord struct {
	Name           string `toml:"name"`
	Role           string `toml:"role"`
	PasswordSHA256 string `toml:"password_sha256"`
	// OldPasswordSHA256 is also accepted. It is set during a rotation.
	OldPasswordSHA256 string `toml:"old_password_sha256,omitempty"`
	// Library stands in for CLIENT SETINFO LIB-NAME, which phpredis does not send.
	Library string `toml:"library,omitempty"`
	// These stand in for CLIENT SETTIMEOUT. Timeout is a duration such as "30s".
	Timeout               string `toml:"timeout,omitempty"`
	TimeoutCoversPipeline bool   `toml:"timeout_covers_pipeline,omitempty"`
}

// SetUser adds or replaces a user in the file at path, which it creates if
// necessary, and returns the user's newly generated password.
func SetUser(path, name string, role Role) (password string, err error) {
	password = rand.Text()
	return password, runWithFileLock(path, func() error {
		file, err := readUsersFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			file, err = usersFile{Version: usersFileVersion}, nil
		}
		if err != nil {
			return err
		}
		added := userRecord{Name: name, Role: role.String(), PasswordSHA256: file.encodePassword(password)}
		isReplaced := func(record userRecord) bool { return record.Name == name }
		if index := slices.IndexFunc(file.Users, isReplaced); index >= 0 {
			previous := file.Users[index]
			added.Library, added.Timeout, added.TimeoutCoversPipeline = previous.Library, previous.Timeout, previous.TimeoutCoversPipeline
		}
		file.Users = append(slices.DeleteFunc(file.Users, isReplaced), added)
		return writeUsersFile(path, file)
	})
}

// StartRotation gives a user a second, newly generated password, and returns it.
func StartRotation(path, name string) (password string, err error) {
	password = rand.Text()
	return password, editUser(path, name, func(file *usersFile, index int) error {
		record := &file.Users[index]
		if record.OldPasswordSHA256 != "" {
			return fmt.Errorf("user %q already has two passwords; run 'slotkv users finish-rotation' first", name)
		}
		record.PasswordSHA256, record.OldPasswordSHA256 = file.encodePassword(password), record.PasswordSHA256
		return nil
	})
}

// FinishRotation deletes the older of a user's passwords, if it has two.
func FinishRotation(path, name string) error {
	return editUser(path, name, func(file *usersFile, index int) error {
		file.Users[index].OldPasswordSHA256 = ""
		return nil
	})
}

// SetLibrary declares the client library of a user's connections. An empty library removes the declaration.
func SetLibrary(path, name, library string) error {
	return editUser(path, name, func(file *usersFile, index int) error {
		file.Users[index].Library = library
		return nil
	})
}

// RemoveUser deletes a user other than the last one.
func RemoveUser(path, name string) error {
	return editUser(path, name, func(file *usersFile, index int) error {
		if file.Users = slices.Delete(file.Users, index, index+1); len(file.Users) == 0 {
			return fmt.Errorf("user %q is the only one in %s", name, path)
		}
		return nil
	})
}

func (f *usersFile) encodePassword(password string) string {
	salt, prefix := "", ""
	if f.Version != unsaltedFileVersion {
		salt = rand.Text()
		prefix = salt + saltSeparator
	}
	hash := addSalt(salt, HashPassword(password))
	return prefix + hex.EncodeToString(hash[:])
}

func editUser(path, name string, edit func(file *usersFile, index int) error) error {
	return runWithFileLock(path, func() error {
		file, err := readUsersFile(path)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(file.Users, func(record userRecord) bool { return record.Name == name })
		if index < 0 {
			return fmt.Errorf("users file %s has no user %q", path, name)
		}
		if err := edit(&file, index); err != nil {
			return err
		}
		return writeUsersFile(path, file)
	})
}

// runWithFileLock excludes other edits of the file at path. It locks the directory, because each edit replaces the file.
func runWithFileLock(path string, edit func() error) error {
	lock := flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock the directory of users file %s: %w", path, err)
	}
	defer lock.Close()
	return edit()
}

func writeUsersFile(path string, file usersFile) error {
	if _, err := buildAccounts(file.Users); err != nil {
		return err
	}
	encoded, err := toml.Marshal(file)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, encoded, secretFileMode)
}

func readUsersFile(path string) (file usersFile, err error) {
	encoded, err := fsutil.ReadTextFile(path)
	if err != nil {
		return file, fmt.Errorf("read users file: %w", err)
	}
	// The decoder's messages can quote the file, so only their position is reported.
	err = toml.NewDecoder(bytes.NewReader(encoded)).DisallowUnknownFields().Decode(&file)
	if unknownKeys, isUnknownKey := errors.AsType[*toml.StrictMissingError](err); isUnknownKey {
		err = &unknownKeys.Errors[0]
	}
	if decodeError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		line, _ := decodeError.Position()
		return file, fmt.Errorf("users file %s: line %d has invalid syntax or an unknown key", path, line)
	}
	if err != nil {
		return file, fmt.Errorf("users file %s: a value has the wrong type or a key is repeated", path)
	}
	if file.Version != unsaltedFileVersion && file.Version != usersFileVersion {
		return file, fmt.Errorf("users file %s has version %d, expected %d or %d", path, file.Version, unsaltedFileVersion, usersFileVersion)
	}
	return file, nil
}
