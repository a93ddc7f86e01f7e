package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxGenerations bounds the keys that one switch may have had.
const MaxGenerations = 2048

// Switch is a switch's enrolment.
type Switch struct {
	Name, Region string
	Role         Role
	// Position is nil if the plan gives none.
	Position *netfile.Position
	// Generation numbers the present key, from 1.
	Generation uint32
	Revoked    bool

	keys []*keys.Verifier[keys.Switch]
}

// HasKey reports whether the switch has, or had, a key of a generation. s may be nil.
func (s *Switch) HasKey(generation uint32) bool {
	return s != nil && generation != 0 && generation <= s.Generation
}

// Key returns the switch's key of a generation, or nil, which verifies nothing. s may be nil.
func (s *Switch) Key(generation uint32) *keys.Verifier[keys.Switch] {
	if !s.HasKey(generation) {
		return nil
	}
	return s.keys[generation-1]
}

func wirePosition(p *netfile.Position) *pb.PlanPosition {
	if p == nil {
		return nil
	}
	return &pb.PlanPosition{Lat: p.Lat, Lon: p.Lon}
}

type switchTable struct {
	list  []*Switch
	names map[string]ident.Switch
	keys  map[[keys.PublicSize]byte]ident.Switch // Of every generation.
}

func newSwitchTable(size int) *switchTable {
	return &switchTable{
		names: make(map[string]ident.Switch, size),
		keys:  make(map[[keys.PublicSize]byte]ident.Switch, size),
	}
}

// NumSwitches returns the number of switches, revoked ones included.
func (p *Plan) NumSwitches() int { return len(p.switches.list) }

// Switch returns a switch's enrolment, or nil.
func (p *Plan) Switch(id ident.Switch) *Switch {
	if int(id) >= len(p.switches.list) {
		return nil
	}
	return p.switches.list[id]
}

// Named returns the switch with that name.
func (p *Plan) Named(name string) (ident.Switch, bool) {
	id, ok := p.switches.names[name]
	return id, ok
}

// WithKey returns the unrevoked switch whose present key that is.
func (p *Plan) WithKey(key [keys.PublicSize]byte) (ident.Switch, bool) {
	id, ok := p.switches.keys[key]
	if !ok {
		return 0, false
	}
	s := p.switches.list[id]
	return id, !s.Revoked && s.keys[s.Generation-1].Public().Array() == key
}

// SwitchKey returns a switch's present or retired key, or nil.
func (p *Plan) SwitchKey(id ident.Switch, generation uint32) *keys.Verifier[keys.Switch] {
	return p.Switch(id).Key(generation)
}

func (p *Plan) editSwitches(edit *pb.PlanEdit) error {
	if len(edit.Switches) == 0 {
		return nil
	}
	old := p.switches
	p.switches = newSwitchTable(len(old.list) + len(edit.Switches))
	p.switches.list = slices.Clone(old.list)
	maps.Copy(p.switches.names, old.names)
	maps.Copy(p.switches.keys, old.keys)
	for _, e := range edit.Switches {
		err := errRemovedKey
		if !p.isBuried(e.Key) {
			err = p.switches.edit(e)
		}
		if err != nil {
			return fmt.Errorf("switch %.80q: %w", e.Name, err)
		}
	}
	return nil
}

func (t *switchTable) edit(e *pb.PlanSwitchEdit) error {
	s, err := newSwitch(e.Name, e.Region, e.Role, e.Position)
	if err != nil {
		return err
	}
	id, known := t.names[s.Name]
	if known {
		s.keys, s.Revoked = t.list[id].keys, t.list[id].Revoked
	} else {
		id = ident.Switch(len(t.list))
		t.list = append(t.list, s)
	}
	if !known || len(e.Key) > 0 {
		if len(e.Key) != keys.PublicSize {
			return errors.New("it needs a public key")
		}
		key := [keys.PublicSize]byte(e.Key)
		if owner, used := t.keys[key]; used {
			return fmt.Errorf("%s has or had that key; make a new one", t.list[owner].Name)
		}
		if len(s.keys) == MaxGenerations {
			return fmt.Errorf("it has had %d keys, which is the limit", MaxGenerations)
		}
		s.keys, s.Revoked = append(slices.Clip(s.keys), keys.NewEnrolled[keys.Switch](key)), false
		t.keys[key] = id
	}
	s.Generation, s.Revoked = uint32(len(s.keys)), s.Revoked || e.Revoke
	t.list[id], t.names[s.Name] = s, id
	return nil
}

func newSwitch(name, region, role string, at *pb.PlanPosition) (*Switch, error) {
	s := &Switch{Name: name, Region: region, Role: Role(role)}
	if at != nil {
		if s.Position = (&netfile.Position{Lat: at.Lat, Lon: at.Lon}); !s.Position.Valid() {
			return nil, fmt.Errorf("%v, %v is not a latitude and longitude", at.Lat, at.Lon)
		}
	}
	return s, cmp.Or(about("name", netfile.CheckName(name)), about("region", netfile.CheckLabel(region)), checkRole(s.Role))
}

func checkRole(role Role) error {
	if !slices.Contains(netfile.Roles, role) {
		return fmt.Errorf("the role %.80q is not one of %v", role, netfile.Roles)
	}
	return nil
}

func (s *Switch) record() []byte {
	wire := &pb.PlanSwitch{Name: s.Name, Region: s.Region, Role: string(s.Role), Position: wirePosition(s.Position), Revoked: s.Revoked}
	for _, k := range s.keys {
		wire.Keys = append(wire.Keys, k.Public().Bytes()...)
	}
	return encode(wire)
}

// DecodeSwitch decodes the record under an EnrolmentKey.
func DecodeSwitch(value []byte) (*Switch, error) {
	var wire pb.PlanSwitch
	if err := wire.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("malformed enrolment: %w", err)
	}
	s, err := newSwitch(wire.Name, wire.Region, wire.Role, wire.Position)
	if err != nil {
		return nil, fmt.Errorf("malformed enrolment: %w", err)
	}
	if len(wire.Keys) == 0 || len(wire.Keys)%keys.PublicSize != 0 {
		return nil, errors.New("malformed enrolment: its keys are cut short")
	}
	for raw := range slices.Chunk(wire.Keys, keys.PublicSize) {
		s.keys = append(s.keys, keys.NewEnrolled[keys.Switch]([keys.PublicSize]byte(raw)))
	}
	s.Generation, s.Revoked = uint32(len(s.keys)), wire.Revoked
	return s, nil
}
