// Package auth holds a cluster's credentials: users and their roles, TLS
// certificates, and the rule for which addresses a process may listen on.
package auth

import (
	"fmt"
	"slices"
)

// Role is a set of permissions. Each role includes the lower ones.
type Role uint8

// The roles, in ascending order. RoleNone belongs to unauthenticated connections.
const (
	RoleNone Role = iota
	RoleReadOnly
	RoleApplication
	RoleOperator
)

var roleNames = []string{"none", "read-only", "application", "operator"}

func (r Role) String() string { return roleNames[r] }

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index <= int(RoleNone) {
		return RoleNone, fmt.Errorf("role %q is not read-only, application or operator", name)
	}
	return Role(index), nil
}
