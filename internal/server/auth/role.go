// Package auth holds a cluster's credentials: users and their rights, TLS
// certificates, and the rule for which addresses a process may listen on.
package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Role is a set of permissions.
type Role uint8

// The roles. RoleNone belongs to unauthenticated connections. The numbers are part of Users.GetDigest.
const (
	RoleNone Role = iota
	RoleReadOnly
	RoleApplication
	RoleOperator
	RoleMetrics
	RoleBackup
)

var (
	roleNames = []string{"none", "read-only", "application", "operator", "metrics", "backup"}
	// baseRoles has the role that each role extends.
	baseRoles = []Role{RoleMetrics: RoleNone, RoleReadOnly: RoleMetrics, RoleApplication: RoleReadOnly, RoleBackup: RoleMetrics}
)

func (r Role) String() string { return roleNames[r] }

// Includes reports whether r has all permissions of other.
func (r Role) Includes(other Role) bool {
	return r == other || r == RoleOperator || r != RoleNone && baseRoles[r].Includes(other)
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index <= int(RoleNone) {
		return RoleNone, fmt.Errorf("role %q is not one of %s", name, strings.Join(roleNames[1:], ", "))
	}
	return Role(index), nil
}
