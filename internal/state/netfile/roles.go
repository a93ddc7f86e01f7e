package netfile

import (
	"fmt"
	"slices"
	"strings"
)

// A policy's Via may name several roles in order, as "firewall;nat". No switch has such a role, so a reader that
// knows nothing of lists finds no route under that policy, and not one that misses a waypoint.
const (
	roleSeparator = ";"
	// MaxRoles is the most that a policy can name.
	MaxRoles = 4
)

// Len returns the number of roles in a policy's Via.
func (r Role) Len() int { return min(len(r), 1+strings.Count(string(r), roleSeparator)) }

// At returns one of them, counting from 0, or else "".
func (r Role) At(i int) Role {
	role, rest, _ := strings.Cut(string(r), roleSeparator)
	for range i {
		role, rest, _ = strings.Cut(rest, roleSeparator)
	}
	return Role(role)
}

// List returns them all.
func (r Role) List() []Role {
	roles := make([]Role, r.Len())
	for i := range roles {
		roles[i] = r.At(i)
	}
	return roles
}

// Reversed returns them from the last to the first.
func (r Role) Reversed() Role {
	roles := strings.Split(string(r), roleSeparator)
	slices.Reverse(roles)
	return Role(strings.Join(roles, roleSeparator))
}

// Any reports whether one of them is in a set.
func (r Role) Any(in map[Role]bool) bool {
	return slices.ContainsFunc(r.List(), func(role Role) bool { return in[role] })
}

// All reports whether each of them is in a set.
func (r Role) All(in map[Role]bool) bool {
	return !slices.ContainsFunc(r.List(), func(role Role) bool { return !in[role] })
}

// TidyVia returns the one spelling of a list of roles: in lower case, and with no spaces round a semicolon.
func TidyVia(text string) Role {
	roles := strings.SplitN(strings.ToLower(text), roleSeparator, MaxRoles+1)
	for i, role := range roles {
		roles[i] = strings.TrimSpace(role)
	}
	return Role(strings.Join(roles, roleSeparator))
}

// CheckVia says what is wrong with a list of roles.
func CheckVia(via Role) error {
	if via == "" || via.Len() > MaxRoles {
		return fmt.Errorf("it must name 1 to %d roles, not %d", MaxRoles, via.Len())
	}
	roles := via.List()
	for i, role := range roles {
		if !slices.Contains(Roles, role) {
			return fmt.Errorf("the role %.80q is not one of %v", role, Roles)
		}
		if slices.Contains(roles[:i], role) {
			return fmt.Errorf("it names the role %s twice", role)
		}
	}
	return nil
}
