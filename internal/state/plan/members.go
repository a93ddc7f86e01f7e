package plan

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const maxAddress = 255

// Controller is a present or former member of the roster.
type Controller struct {
	ID   ident.Member
	Name string
	Key  *keys.Verifier[keys.Controller]
}

// NextRoster returns the present roster with the next epoch's number, for the caller to edit.
func (p *Plan) NextRoster() *pb.Roster {
	next := new(pb.Roster)
	_ = next.UnmarshalVT(p.Roster().Raw) // It has been parsed before.
	next.Epoch, next.Format, next.Terms, next.RecoveredFrom = next.Epoch+1, cert.RosterFormat, nil, nil
	return next
}

// NextMember returns the number that the next new controller must take.
func (p *Plan) NextMember() ident.Member { return ident.Member(len(p.controllers) + 1) }

// Recover returns the plan after a recovery to an encoded roster, which may replace any number of
// controllers. The operators' signatures are for cert.Lineage to check.
func (p *Plan) Recover(roster []byte) (*Plan, error) {
	next := p.follow(ident.Sum(roster), false)
	if err := next.setRoster(roster); err != nil {
		return nil, err
	}
	if err := next.revoke(next.Roster().Terms.GetRevoked()); err != nil {
		return nil, err
	}
	if !next.sameLayout(p) {
		next.layout = new(layout)
	}
	switch r := next.Roster(); { // The orders of earlier releases must give the roots that they name.
	case r.Terms == nil:
	case r.Format > 0:
		next.head.startRun(r.LastRecovery % planRuns)
	default:
		next.head.startRun(r.LastRecovery)
	}
	if err := next.head.checkSize(); err != nil {
		return nil, err
	}
	return next, nil
}

func (p *Plan) editRoster(edit *pb.PlanEdit) error {
	if len(edit.Roster) == 0 {
		return nil
	}
	old := p.Roster()
	if err := p.setRoster(edit.Roster); err != nil || old == nil {
		return err
	}
	if p.Roster().LastRecovery != old.LastRecovery {
		return errors.New("only a recovery may change which recovery the roster names")
	}
	if unmatched(old, p.Roster()) > 1 || unmatched(p.Roster(), old) > 1 {
		return errors.New("a change may add, remove, replace or move only one controller")
	}
	return p.retireOperators(old, edit.ForGood)
}

// unmatched counts the members of a that b lacks, or has at other addresses.
func unmatched(a, b *cert.Roster) (n int) {
	for i := range a.Members {
		if m := b.Member(a.Members[i].ID); m == nil || Addresses(m) != Addresses(&a.Members[i]) {
			n++
		}
	}
	return n
}

// Addresses returns where a controller listens for peers, switches and readers.
func Addresses(m *cert.Member) [3]string {
	return [3]string{m.PeerAddress, m.SwitchAddress, m.APIAddress}
}

func (p *Plan) setRoster(raw []byte) error {
	next, err := cert.ParseRoster(p.Cluster(), slices.Clone(raw))
	if err != nil {
		return err
	}
	if old := p.Roster(); old != nil {
		if err := next.Follows(old); err != nil {
			return err
		}
	}
	taken := map[string]string{}
	for i := range next.Members {
		m := &next.Members[i]
		if err := cmp.Or(checkMember(m, taken), p.admit(m)); err != nil {
			return fmt.Errorf("controller %.80q: %w", m.Name, err)
		}
	}
	p.head.Roster = next
	return nil
}

// admit checks that a member is either unchanged, or new in both number and key.
func (p *Plan) admit(m *cert.Member) error {
	if m.ID < p.NextMember() {
		was := p.Roster().Member(m.ID)
		if was == nil || was.Name != m.Name || was.Key.Public() != m.Key.Public() || was.FirstIncarnation != m.FirstIncarnation {
			return fmt.Errorf("the number %d has been used; a new controller takes %d", m.ID, p.NextMember())
		}
		return nil
	}
	if m.ID != p.NextMember() {
		return fmt.Errorf("a new controller takes the number %d, not %d", p.NextMember(), m.ID)
	}
	for _, c := range p.controllers {
		if c.Key.Public() == m.Key.Public() {
			return fmt.Errorf("%s has or had that key; make a new one", c.Name)
		}
	}
	p.controllers = append(slices.Clip(p.controllers), Controller{m.ID, m.Name, m.Key})
	return nil
}

func checkMember(m *cert.Member, taken map[string]string) error {
	if m.FirstIncarnation == 0 {
		return errors.New("it has no first incarnation")
	}
	for _, address := range Addresses(m) {
		if err := CheckAddress(address); err != nil {
			return err
		}
		if owner, ok := taken[address]; ok {
			return fmt.Errorf("%s already listens on %s", owner, address)
		}
		taken[address] = m.Name
	}
	return cmp.Or(about("name", netfile.CheckName(m.Name)), about("site", netfile.CheckLabel(m.Site)))
}

// CheckAddress checks that others could dial an address.
func CheckAddress(address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	odd := func(c rune) bool { return !netfile.IsNameRune(c) && c != ':' && c != '%' }
	if splitErr != nil || portErr != nil || number == 0 || host == "" || len(address) > maxAddress || strings.ContainsFunc(host, odd) {
		return fmt.Errorf("the address %.80q is not HOST:PORT", address)
	}
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("nobody can dial %s; give the address by which others reach the machine", address)
	}
	return nil
}

func (c Controller) record() []byte {
	return encode(&pb.PlanController{Name: c.Name, Key: c.Key.Public().Bytes()})
}

// DecodeController decodes the record under MemberKey(id).
func DecodeController(id ident.Member, value []byte) (Controller, error) {
	var wire pb.PlanController
	if err := wire.UnmarshalVT(value); err != nil {
		return Controller{}, fmt.Errorf("malformed controller: %w", err)
	}
	key, err := keys.NewPublic[keys.Controller](wire.Key)
	return Controller{id, wire.Name, keys.NewVerifier(key)}, err
}
