package change

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// CheckCards objects to a folder or table of cards that has been used before, if it would add an operator's, reader's or
// on-call key. The plan keeps no list of those that an earlier release removed, so it cannot tell their cards from new ones.
func CheckCards(base *plan.Plan, path string, set bootstrap.Keys) error {
	used := slices.ContainsFunc(set.Members, func(m bootstrap.Member) bool { return base.Roster().WithKey(m.Key.Array()) != nil })
	for _, key := range set.Switches {
		_, listed := base.WithKey(key.Array())
		used = used || listed
	}
	var unlisted []string
	note := func(listed bool, name string) {
		if used = used || listed; !listed {
			unlisted = append(unlisted, name)
		}
	}
	for _, key := range set.Operators {
		note(slices.Contains(base.Roster().Operators, key), key.String())
	}
	for _, a := range set.Access() {
		note(slices.ContainsFunc(base.Access(), func(b plan.Access) bool { return b.Key == [keys.PublicSize]byte(a.Key) }), a.Name)
	}
	if !used || len(unlisted) == 0 {
		return nil
	}
	return objectf("%s holds cards that the plan lists already, and would add %.200s, which an earlier change may have removed; "+
		"give --add only the new cards", path, strings.Join(unlisted, ", "))
}
