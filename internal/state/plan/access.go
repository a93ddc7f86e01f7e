package plan

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// AccessRole says what a listed key may do.
type AccessRole = pb.PlanAccessRole

// The roles in an Access.
const (
	Reader = pb.PlanAccessRole_PLAN_ACCESS_ROLE_READER
	OnCall = pb.PlanAccessRole_PLAN_ACCESS_ROLE_ON_CALL

	noAccess = pb.PlanAccessRole_PLAN_ACCESS_ROLE_UNSPECIFIED
)

// Access lists a reader's key or an on-call key.
type Access struct {
	Key  [keys.PublicSize]byte
	Role AccessRole
	// Name says whose key it is. It need not be unique.
	Name string
}

// KeyText returns the key's text form.
func (a Access) KeyText() string {
	// The key was checked when it was listed.
	if a.Role == OnCall {
		key, _ := keys.NewPublic[keys.OnCall](a.Key[:])
		return key.String()
	}
	key, _ := keys.NewPublic[keys.Reader](a.Key[:])
	return key.String()
}

func compareAccess(a, b Access) int { return bytes.Compare(a.Key[:], b.Key[:]) }

func (p *Plan) roleOf(key [keys.PublicSize]byte) AccessRole {
	if i, ok := slices.BinarySearchFunc(p.access, Access{Key: key}, compareAccess); ok {
		return p.access[i].Role
	}
	return noAccess
}

var errRemovedKey = errors.New("that key was removed, and may have been stolen; make a new one")

// HasRemoved reports whether a key has had a role, and has lost it for good.
func (p *Plan) HasRemoved(key [keys.PublicSize]byte) bool {
	i, ok := slices.BinarySearchFunc(p.access, Access{Key: key}, compareAccess)
	return ok && p.access[i].Role == noAccess
}

// bury lists a key with no role.
func (p *Plan) bury(key [keys.PublicSize]byte) {
	p.access = upsert(p.access, []Access{{Key: key}}, compareAccess, func(Access) bool { return false })
}

// retireOperators refuses an operator who was removed before, and remembers those that a new roster removes for good.
func (p *Plan) retireOperators(old *cert.Roster, forGood bool) error {
	present := p.Roster().Operators
	for _, key := range present {
		if p.HasRemoved(key.Array()) && !slices.Contains(old.Operators, key) {
			return about(key.String(), errRemovedKey)
		}
	}
	for _, key := range old.Operators {
		if forGood && !slices.Contains(present, key) {
			p.bury(key.Array())
		}
	}
	return nil
}

func (p *Plan) editAccess(edit *pb.PlanEdit) error {
	var edits []Access
	for _, wire := range edit.Access {
		key, err := keys.NewPublic[keys.Reader](wire.Key)
		switch {
		case err != nil:
		case wire.Role != noAccess && p.HasRemoved(key.Array()):
			err = errRemovedKey
		case wire.Role == Reader || wire.Role == OnCall:
			err = about("name", netfile.CheckLabel(wire.Name))
		case wire.Role != noAccess:
			err = fmt.Errorf("unknown role %d", wire.Role)
		case p.roleOf(key.Array()) == noAccess:
			err = errors.New("the plan does not list it")
		case edit.ForGood && wire.Name != "":
			err = about("name", netfile.CheckLabel(wire.Name))
		}
		if err != nil {
			return about("a reader's or on-call key", err)
		}
		edits = append(edits, Access{key.Array(), wire.Role, wire.Name})
	}
	p.access = upsert(p.access, edits, compareAccess, func(a Access) bool { return a.Role == noAccess && !edit.ForGood && !p.HasRemoved(a.Key) })
	if !slices.ContainsFunc(p.access, func(a Access) bool { return a.Role == Reader }) {
		return errors.New("the plan must list a reader, or nobody could read it or submit the next change")
	}
	return nil
}

func (a Access) record() []byte {
	return encode(&pb.PlanAccess{Key: a.Key[:], Role: a.Role, Name: a.Name})
}

func (p *Plan) removesKey(edit *pb.PlanEdit) bool {
	next, err := cert.ParseRoster(p.Cluster(), edit.Roster)
	return slices.ContainsFunc(edit.Access, func(a *pb.PlanAccess) bool { return a.Role == noAccess }) ||
		err == nil && slices.ContainsFunc(p.Roster().Operators, func(key keys.Public[keys.Operator]) bool { return !slices.Contains(next.Operators, key) })
}
