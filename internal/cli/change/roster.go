package change

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Pardon replaces a controller by a new member of its name and addresses, whose key must be Added afterwards. What the old key has
// signed then counts for nothing, and any lie under the new one convicts.
func (d *Draft) Pardon(name string) {
	if m := d.member(name); m != nil {
		m.Key = nil
	}
}

// RemoveController removes a controller. To replace it, Add the new one afterwards.
func (d *Draft) RemoveController(name string) {
	gone := d.member(name)
	d.roster.Members = slices.DeleteFunc(d.roster.Members, func(m *pb.Member) bool { return m == gone })
}

// MoveController gives a controller another site or other addresses. It keeps its key and data.
func (d *Draft) MoveController(c bootstrap.Controller) {
	if m := d.member(c.Name); m != nil {
		m.Site, m.PeerAddress, m.SwitchAddress, m.ApiAddress = c.Site, c.PeerAddress, c.SwitchAddress, c.APIAddress
	}
}

// SetThreshold sets how many operators must sign later changes.
func (d *Draft) SetThreshold(k int) { d.roster.Threshold = plan.WireCount(k) }

func (d *Draft) member(name string) *pb.Member {
	i := slices.IndexFunc(d.roster.Members, func(m *pb.Member) bool { return m.Name == name })
	if i < 0 {
		d.failf("there is no controller %.80q", name)
		return nil
	}
	return d.roster.Members[i]
}

func (d *Draft) addController(add bootstrap.Member) {
	id := d.base.NextMember()
	for _, m := range d.roster.Members {
		if bytes.Equal(m.Key, add.Key.Bytes()) {
			return
		}
		id = max(id, ident.Member(m.Id)+1)
	}
	switch i := slices.IndexFunc(d.roster.Members, func(m *pb.Member) bool { return m.Name == add.Name }); {
	case i < 0:
		d.roster.Members = append(d.roster.Members, add.Wire(id))
	case d.roster.Members[i].Key == nil: // The card's addresses may be older than the plan's.
		heir := d.roster.Members[i]
		heir.Id, heir.Key, heir.FirstIncarnation = uint32(id), add.Key.Bytes(), add.Incarnation
		d.roster.Members = append(slices.Delete(d.roster.Members, i, i+1), heir)
	default:
		d.failf("there is already a controller %s; to replace it, remove it in the same change", add.Name)
	}
}

func (d *Draft) operatorIndex(text string) int {
	key, err := keys.ParsePublic[keys.Operator](text)
	return slices.IndexFunc(d.roster.Operators, func(b []byte) bool { return err == nil && bytes.Equal(b, key.Bytes()) })
}

// compareRoster leaves an unchanged roster out, since a new one ends the epoch.
func (d *Draft) compareRoster(edit *pb.PlanEdit) error {
	for _, m := range d.roster.Members {
		if m.Key == nil {
			return fmt.Errorf("a pardon gives %s a new key: run 'cairnctl rekey' on its machine, and --add the card", m.Name)
		}
	}
	same, err := d.base.NextRoster().MarshalVT()
	if err != nil {
		return err
	}
	if edit.Roster, err = d.roster.MarshalVT(); bytes.Equal(edit.Roster, same) {
		edit.Roster = nil
	}
	return err
}
