package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
)

// DefaultUserName is the user of an AUTH command that gives only a password.
const DefaultUserName = "default"

const usersFileVersion = 1

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

type usersFile struct {
	Version int          `toml:"version"`
	Users   []userRecord `toml:"users"`
}

// userRecord stores a fast hash because 20,000 clients may authenticate at
// once. That is safe for the random 130-bit passwords that SetUser generates.
type userRecord struct {
	Name           string `toml:"name"`
	Role           string `toml:"role"`
	PasswordSHA256 string `toml:"password_sha256"`
}

type account struct {
	role         Role
	passwordHash [sha256.Size]byte
}

// Users is an immutable set of accounts. A nil *Users disables authentication.
type Users struct {
	accounts map[string]account
}

// LoadUsers reads the users file at path. An empty path returns nil.
func LoadUsers(path string) (*Users, error) {
	if path == "" {
		return nil, nil
	}
	file, err := readUsersFile(path)
	if err != nil {
		return nil, err
	}
	users, err := buildUsers(file.Users)
	if err != nil {
		return nil, fmt.Errorf("users file %s: %w", path, err)
	}
	return users, nil
}

// Authenticate returns the role of the named user, or RoleNone if the name or
// the password is wrong. Without authentication everyone is an operator.
func (u *Users) Authenticate(name, password string) Role {
	if u == nil {
		return RoleOperator
	}
	// An unknown name takes the same path, so timing does not reveal which names exist.
	account := u.accounts[name]
	hash := sha256.Sum256([]byte(password))
	if subtle.ConstantTimeCompare(hash[:], account.passwordHash[:]) != 1 {
		return RoleNone
	}
	return account.role
}

// SetUser adds or replaces a user in the file at path, which it creates if
// necessary, and returns the user's newly generated password.
func SetUser(path, name string, role Role) (password string, err error) {
	file, err := readUsersFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = usersFile{Version: usersFileVersion}, nil
	}
	if err != nil {
		return "", err
	}
	password = rand.Text()
	hash := sha256.Sum256([]byte(password))
	file.Users = slices.DeleteFunc(file.Users, func(record userRecord) bool { return record.Name == name })
	file.Users = append(file.Users, userRecord{Name: name, Role: role.String(), PasswordSHA256: hex.EncodeToString(hash[:])})
	if _, err := buildUsers(file.Users); err != nil {
		return "", err
	}
	encoded, err := toml.Marshal(file)
	if err != nil {
		return "", err
	}
	return password, renameio.WriteFile(path, encoded, secretFileMode)
}

func readUsersFile(path string) (file usersFile, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return file, fmt.Errorf("read users file: %w", err)
	}
	encoded = bytes.TrimPrefix(encoded, []byte("\uFEFF"))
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
	if file.Version != usersFileVersion {
		return file, fmt.Errorf("users file %s has version %d, expected %d", path, file.Version, usersFileVersion)
	}
	return file, nil
}

func buildUsers(records []userRecord) (*Users, error) {
	if len(records) == 0 {
		return nil, errors.New("no user is defined")
	}
	users := &Users{accounts: make(map[string]account, len(records))}
	for _, record := range records {
		if !userNamePattern.MatchString(record.Name) {
			return nil, fmt.Errorf("user name %q does not match %s", record.Name, userNamePattern)
		}
		if _, isDuplicate := users.accounts[record.Name]; isDuplicate {
			return nil, fmt.Errorf("user %q is defined twice", record.Name)
		}
		role, err := ParseRole(record.Role)
		if err != nil {
			return nil, fmt.Errorf("user %q: %w", record.Name, err)
		}
		hash, err := hex.DecodeString(record.PasswordSHA256)
		if err != nil || len(hash) != sha256.Size {
			return nil, fmt.Errorf("user %q: password_sha256 is not %d hexadecimal digits", record.Name, 2*sha256.Size)
		}
		users.accounts[record.Name] = account{role: role, passwordHash: [sha256.Size]byte(hash)}
	}
	return users, nil
}
