package netfile

import "slices"

// RoleSet has a bit for each of [Roles].
type RoleSet uint8

// SetOf returns that of some roles, which must be among [Roles].
func SetOf(roles ...Role) (set RoleSet) {
	for _, role := range roles {
		set |= 1 << slices.Index(Roles, role)
	}
	return set
}
