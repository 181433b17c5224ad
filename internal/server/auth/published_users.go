package auth

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
)

// AdoptCatalog takes the users of document unless it has later ones. It does not block, and returns whether they have changed.
func (u *Users) AdoptCatalog(document catalog.Catalog) (isChanged bool) {
	if u == nil {
		return false
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if document = catalog.Users.Select(document); u.published.Covers(document) {
		return false
	}
	u.published, u.publishedAccounts, u.hasFileChanged = document, nil, false
	if records := catalog.Users.DecodeValue(document); len(records) > 0 {
		u.publishedAccounts = map[string]*Account{}
		for _, record := range records {
			// The rules of a later release may be unreadable. That user cannot log in here, which the digest reveals.
			if account, err := parseAccount(record); err == nil {
				u.publishedAccounts[record.Name] = account
			}
		}
	}
	u.updateTable()
	return true
}

// GetCatalog returns the section that AdoptCatalog has last taken.
func (u *Users) GetCatalog() catalog.Catalog {
	if u == nil {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.published
}

// IsFileChangeIgnored reports whether the users file has been edited since the published users replaced it, and differs from them.
func (u *Users) IsFileChangeIgnored() bool {
	if u == nil {
		return false
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.hasFileChanged && computeDigest(u.fileAccounts) != u.GetDigest()
}

// selectAccounts returns a new map of the valid accounts. u.mutex is held.
func (u *Users) selectAccounts() map[string]*Account {
	accounts := map[string]*Account{}
	maps.Copy(accounts, u.publishedAccounts)
	for name, account := range u.fileAccounts {
		if u.publishedAccounts == nil || account.record.IsLocal {
			accounts[name] = account
		}
	}
	return accounts
}

// ReadPublishableUsers returns the users of the file at path that are not local.
// It fails unless the file lets caller, who must confirm the change, log in as an operator.
func ReadPublishableUsers(path string, caller ClientCredentials) (catalog.UserList, error) {
	users, err := LoadUsers(path)
	if err != nil {
		return nil, err
	}
	if users.Authenticate(cmp.Or(caller.User, DefaultUserName), caller.Password) != RoleOperator {
		return nil, errors.New("the users file does not accept --user and its password as an operator, so this command would lose its access; " +
			"change your own password with 'slotkv users rotate', or log in as another operator")
	}
	var records catalog.UserList
	for _, name := range slices.Sorted(maps.Keys(users.fileAccounts)) {
		if record := users.fileAccounts[name].record; !record.IsLocal {
			records = append(records, record)
		}
	}
	if len(records) == 0 {
		return nil, errors.New("the users file has only local users")
	}
	return records, nil
}

// WritePublishedUsers replaces the users of the file at path, except for the local ones. It creates the file if necessary.
func WritePublishedUsers(path string, published catalog.UserList) error {
	return runWithFileLock(path, func() error {
		file, err := readUsersFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		local := slices.DeleteFunc(file.Users, func(user catalog.User) bool { return !user.IsLocal })
		return writeUsersFile(path, usersFile{Version: usersFileVersion, Users: slices.Concat(published, local)})
	})
}
