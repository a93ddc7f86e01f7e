package ovs

import (
	"context"
	"slices"
)

// linkMTU is Ethernet's usual MTU, and room for a label.
const linkMTU = 1500 + 4

// widenLinks asks for linkMTU on each trusted port that has less, where nobody has asked for another.
// Such a port would lose every full-size packet of a service, and pass the small ones.
func (s *session) widenLinks(ctx context.Context, db database) error {
	s.mu.Lock()
	trusted := s.trusted
	s.mu.Unlock()
	if len(trusted) == 0 {
		return nil
	}
	narrow := condition{"mtu", "<", linkMTU}
	found, err := db.transact(ctx, selectNames("Interface", narrow, condition{"mtu_request", "==", unset}), selectNames("Interface", narrow))
	if err != nil {
		return err
	}
	var updates []operation
	var stuck []string
	for _, r := range found[1] {
		switch {
		case !slices.Contains(trusted, r.Name):
		case slices.Contains(found[0], r):
			s.log.Info("raising a link's MTU, to make room for labels", "port", r.Name, "mtu", linkMTU)
			updates = append(updates, operation{
				"op": "update", "table": "Interface", "where": []condition{{"name", "==", r.Name}}, "row": map[string]int{"mtu_request": linkMTU},
			})
		default:
			stuck = append(stuck, r.Name)
		}
	}
	if slices.Sort(stuck); len(stuck) > 0 && !slices.Equal(stuck, s.narrow) {
		s.log.Error("these links are too narrow for a labelled packet of 1500 bytes; raise their mtu_request", "ports", stuck, "mtu", linkMTU)
	}
	if s.narrow = stuck; len(updates) > 0 {
		_, err = db.transact(ctx, updates...)
	}
	return err
}
