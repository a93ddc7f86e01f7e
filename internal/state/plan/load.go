package plan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// FromRecords rebuilds a plan from its Records, in their order, and keeps no reference to them.
// They must come from under a certified root: it checks their form, not who signed them.
func FromRecords(records iter.Seq2[[]byte, []byte]) (*Plan, error) {
	p := &Plan{parts: parts{layout: new(layout), claims: new(claimIndex), granted: map[string]ident.Application{}}}
	l := loader{plan: p, links: newWiringBuilder(0)}
	var large errgroup.Group
	defer large.Wait() //nolint:errcheck // Only after another error.
	enrol := sync.OnceValue(l.loadSwitches)
	// The many records of one kind are decoded on other cores, as soon as the last of them has come.
	stages := []struct {
		after byte
		run   func() error
	}{{enrolmentTag, enrol}, {serviceTag, func() error { return l.loadServices(enrol) }}}
	begin := func(tag byte) {
		for ; len(stages) > 0 && tag > stages[0].after; stages = stages[1:] {
			large.Go(stages[0].run)
		}
	}
	var previous []byte
	for key, value := range records {
		if bytes.Compare(key, previous) <= 0 {
			return nil, fmt.Errorf("the plan's record %q is out of order", key)
		}
		begin(key[0])
		previous = append(previous[:0], key...)
		if err := l.load(key, value); err != nil {
			return nil, fmt.Errorf("the plan's record %q: %w", key, err)
		}
	}
	begin(math.MaxUint8)
	if err := enrol(); err != nil {
		return nil, err
	}
	if p.Roster() == nil {
		return nil, errors.New("the plan's records have no head")
	}
	var err error
	if p.wiring, err = l.links.build(p.switches.list); err != nil {
		return nil, about("the plan's records", err)
	}
	if err := large.Wait(); err != nil {
		return nil, err
	}
	return p, nil
}

type loader struct {
	plan                 *Plan
	links                *wiringBuilder
	wires                []Wire
	enrolments, services pile
}

// A pile holds copies of records' values.
type pile struct {
	values [][]byte
	room   []byte
}

func (p *pile) add(value []byte) {
	if len(p.room)+len(value) > cap(p.room) {
		p.room = make([]byte, 0, max(len(value), min(2*cap(p.room), 256<<10)))
	}
	start := len(p.room)
	p.room = append(p.room, value...)
	p.values = append(p.values, p.room[start:])
}

// decodeAll decodes a pile on all cores. Of several errors it returns the first record's.
func decodeAll[T any](p *pile, decode func(i int, value []byte) (T, error)) (all []T, err error) {
	if len(p.values) == 0 {
		return nil, nil
	}
	var mu sync.Mutex
	all, failed := make([]T, len(p.values)), len(p.values)
	cores.Fill(len(all), func(i int) {
		var bad error
		if all[i], bad = decode(i, p.values[i]); bad != nil {
			mu.Lock()
			defer mu.Unlock()
			if i < failed {
				failed, err = i, bad
			}
		}
	})
	return all, err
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
		if !bytes.Equal(key, EnrolmentKey(ident.Switch(len(l.enrolments.values)))) {
			return errors.New("a switch before it is missing")
		}
		l.enrolments.add(value)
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
		l.services.add(value)
	case wiringTag:
		return l.loadWiring(key, value)
	case ductsTag:
		return l.loadDucts(key, value)
	case capacityTag:
		return l.loadCapacity(key, value)
	case lostTag:
		return l.loadLost(key, value)
	default:
		return errors.New("this release does not know its kind")
	}
	return nil
}

func (l *loader) loadSwitches() error {
	list, err := decodeAll(&l.enrolments, func(i int, value []byte) (*Switch, error) {
		s, err := DecodeSwitch(value)
		if err != nil {
			return nil, fmt.Errorf("the plan's record %q: %w", EnrolmentKey(ident.Switch(i)), err)
		}
		return s, nil
	})
	if err != nil {
		return err
	}
	t := newSwitchTable(len(list))
	var naming sync.WaitGroup
	naming.Go(func() {
		for id, s := range list {
			t.names[s.Name] = ident.Switch(id)
		}
	})
	for id, s := range list {
		for _, k := range s.keys {
			t.keys[k.Public().Array()] = ident.Switch(id)
		}
	}
	naming.Wait()
	t.list, l.plan.switches = list, t
	return nil
}

func (l *loader) loadServices(enrol func() error) (err error) {
	if err := enrol(); err != nil {
		return err
	}
	l.plan.services, err = decodeAll(&l.services, func(_ int, value []byte) (Service, error) {
		var wire pb.PlanService
		if err := wire.UnmarshalVT(value); err != nil {
			return Service{}, about("malformed service", err)
		}
		return l.plan.parseService(&wire)
	})
	return about("the plan's records", err)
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
