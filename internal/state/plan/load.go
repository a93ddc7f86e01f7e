package plan

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// FromRecords rebuilds a plan from its Records, in their order, and keeps no reference to them.
// They must come from under a certified root: it checks their form, not who signed them.
func FromRecords(records iter.Seq2[[]byte, []byte]) (*Plan, error) {
	l := loader{plan: &Plan{parts: parts{layout: new(layout), claims: new(claimIndex), granted: map[string]ident.Application{}}}, links: newWiringBuilder(0)}
	l.enrol = sync.OnceValue(l.loadSwitches)
	var previous []byte
	for key, value := range records {
		if bytes.Compare(key, previous) <= 0 {
			return nil, fmt.Errorf("the plan's record %q is out of order", key)
		}
		if key[0] > enrolmentTag && (previous == nil || previous[0] <= enrolmentTag) {
			go func() { _ = l.enrol() }() // Its error is asked for below.
		}
		previous = append(previous[:0], key...)
		if err := l.load(key, value); err != nil {
			return nil, fmt.Errorf("the plan's record %q: %w", key, err)
		}
	}
	if err := l.enrol(); err != nil {
		return nil, err
	}
	p := l.plan
	if p.Roster() == nil {
		return nil, errors.New("the plan's records have no head")
	}
	var err error
	if p.wiring, err = l.links.build(p.switches.list); err != nil {
		return nil, about("the plan's records", err)
	}
	return p, nil
}

type loader struct {
	plan  *Plan
	links *wiringBuilder
	wires []Wire
	// enrolments are decoded by enrol, beside the wiring.
	enrolments [][]byte
	enrol      func() error
}

func (l *loader) load(key, value []byte) error {
	p := l.plan
	switch key[0] {
	case accessTag:
		var wire pb.PlanAccess
		if err := wire.UnmarshalVT(value); err != nil || len(wire.Key) != keys.PublicSize {
			return errors.New("malformed key")
		}
		p.access = append(p.access, Access{[keys.PublicSize]byte(wire.Key), wire.Role, wire.Name})
	case memberTag:
		if !bytes.Equal(key, MemberKey(p.NextMember())) {
			return errors.New("a controller before it is missing")
		}
		c, err := DecodeController(p.NextMember(), value)
		p.controllers = append(p.controllers, c)
		return err
	case enrolmentTag:
		if !bytes.Equal(key, EnrolmentKey(ident.Switch(len(l.enrolments)))) {
			return errors.New("a switch before it is missing")
		}
		l.enrolments = append(l.enrolments, bytes.Clone(value))
	case headTag:
		head, err := DecodeHead(value)
		if err != nil {
			return err
		}
		p.head = *head
	case grantTag:
		return l.loadGrant(key, value)
	case nameTag, grantNameTag: // The enrolments and grants say the same.
	case policyTag:
		policy, err := DecodePolicy(value)
		if err == nil && policy.Via == "" {
			return errors.New("a policy names no role")
		}
		p.policies = append(p.policies, policy)
		return err
	case serviceTag:
		var wire pb.PlanService
		if err := cmp.Or(l.enrol(), wire.UnmarshalVT(value)); err != nil {
			return err
		}
		s, err := p.parseService(&wire)
		p.services = append(p.services, s)
		return err
	case wiringTag:
		return l.loadWiring(key, value)
	case ductsTag:
		return l.loadDucts(key, value)
	default:
		return errors.New("this release does not know its kind")
	}
	return nil
}

func (l *loader) loadSwitches() error {
	t := newSwitchTable(len(l.enrolments))
	for i, record := range l.enrolments {
		id := ident.Switch(i)
		s, err := DecodeSwitch(record)
		if err != nil {
			return fmt.Errorf("the plan's record %q: %w", EnrolmentKey(id), err)
		}
		t.list, t.names[s.Name] = append(t.list, s), id
		for _, k := range s.keys {
			t.keys[k.Public().Array()] = id
		}
	}
	l.plan.switches = t
	return nil
}

func (l *loader) loadWiring(key, value []byte) (err error) {
	if len(key) != 5 {
		return errors.New("malformed key")
	}
	sw := ident.Switch(binary.BigEndian.Uint32(key[1:]))
	l.wires, err = appendWires(l.wires[:0], value)
	for _, w := range l.wires {
		if sw < w.Peer {
			l.links.add(w.Link(sw))
		}
	}
	return err
}
