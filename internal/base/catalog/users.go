package catalog

import (
	"errors"
	"slices"
)

// Users replaces the users files of all processes, unless it is empty.
var Users = defineSection[UserList]("users", clusterOnly)

// UserList is the content of a users file.
type UserList []User

// User stores a fast hash because 20,000 clients may authenticate at once. That is safe for random 130-bit passwords.
type User struct {
	Name           string `json:"name"                     toml:"name"`
	Role           string `json:"role"                     toml:"role"`
	PasswordSHA256 string `json:"password_sha256,omitzero" toml:"password_sha256"`
	// OldPasswordSHA256 is also accepted. It is set during a rotation.
	OldPasswordSHA256 string `json:"old_password_sha256,omitzero" toml:"old_password_sha256,omitempty"`
	// Library stands in for CLIENT SETINFO LIB-NAME, which phpredis does not send.
	Library string `json:"library,omitzero" toml:"library,omitempty"`
	// Rules, if set, narrow the role. They have the syntax of ACL SETUSER.
	Rules string `json:"rules,omitzero" toml:"rules,omitempty"`
	// RouterTimeout, if set, is a duration that replaces the request timeout of routers.
	RouterTimeout string `json:"router_timeout,omitzero" toml:"router_timeout,omitempty"`
	// IsLocal keeps a user out of the catalog, and valid beside its users on the processes whose file has it.
	IsLocal bool `json:"-" toml:"local,omitempty"`
}

// Validate implements Value. Package auth checks the other fields, and denies access to a user that it cannot read.
func (l UserList) Validate() error {
	if len(l) > 0 && !slices.ContainsFunc(l, func(user User) bool { return user.Role == "operator" && user.Rules == "" }) {
		return errors.New("no user has the role operator without rules, so nobody could change the users again")
	}
	return nil
}
