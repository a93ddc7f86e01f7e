package layout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A datapath gives a new port the lowest number that is free, and its cache goes on sending to that number what was meant for the
// last port that had it. So the cache is emptied before a port joins a bridge, and a port is shut before it leaves one.

// Adopt makes a port one of Cairn's bridge. It takes a device that no bridge has, or a port of the operator's bridge or of Cairn's.
// A port that is adopted already in that role keeps its number, and gets the new settings.
func (sw Switch) Adopt(ctx context.Context, name string, use Use) error {
	return sw.AdoptAll(ctx, map[string]Use{name: use})
}

// Rehearse returns the layout, and why AdoptAll would refuse some ports. It changes nothing.
func (sw Switch) Rehearse(ctx context.Context, uses map[string]Use) (*Layout, error) {
	s, err := sw.survey(ctx)
	if err != nil {
		return nil, err
	}
	found, vetted := s.layout(), sw.vet(ctx, s, uses)
	return &found, cmp.Or(s.adoptAll(new(edit), uses), vetted)
}

// AdoptAll is Adopt for several ports, in one transaction.
func (sw Switch) AdoptAll(ctx context.Context, uses map[string]Use) error {
	return sw.AdoptAwaiting(ctx, uses, nil)
}

// AdoptAwaiting is AdoptAll where some ports are known to lack their devices, as a stopped machine's does. Each works once that is there.
func (sw Switch) AdoptAwaiting(ctx context.Context, uses map[string]Use, absent map[string]bool) error {
	if _, err := sw.Rehearse(ctx, uses); err != nil {
		return err
	}
	before, err := sw.settle(ctx)
	if err == nil {
		err = sw.Shield(ctx) // If that cannot be done, nothing is adopted.
	}
	if err == nil {
		err = sw.transfer(ctx, before, uses)
	}
	if err != nil {
		return err
	}
	broken := func(s *survey) (names []string) {
		for name, p := range s.layout().Ports {
			if _, asked := uses[name]; asked && p.Number == 0 && !absent[name] {
				names = append(names, name)
			}
		}
		return names
	}
	shielding := sw.Shield(ctx)
	after, err := sw.settle(ctx)
	if err == nil && len(broken(after)) > 0 {
		// ovs-vswitchd adds a tunnel to its new bridge while the old one still has it, and tries again only at the next change.
		if _, err = sw.Database.Transact(ctx, ovsdb.Mutate("Open_vSwitch", "next_cfg", "+=", 1)); err == nil {
			after, err = sw.settle(ctx)
		}
	}
	if err = cmp.Or(err, shielding); err != nil {
		return err
	}
	for _, name := range broken(after) {
		why := cmp.Or(string(after.interfaces[name].Error), "Open vSwitch has not given it its number")
		_, existed := before.interfaces[name]
		if _, recorded := before.record.Ports[name]; existed || recorded {
			err = errors.Join(err, fmt.Errorf("the port %s is adopted, but does not work: %s", name, why))
		} else {
			err = errors.Join(err, fmt.Errorf("the port %s cannot be adopted: %s", name, why), sw.Release(ctx, name))
		}
	}
	return err
}

// transfer writes the adoptions.
func (sw Switch) transfer(ctx context.Context, before *survey, uses map[string]Use) error {
	var moving []attached
	var retired []openflow.PortNumber
	for name := range uses {
		if i, exists := before.interfaces[name]; exists && i.bridge != Bridge {
			moving = append(moving, i)
		}
		if a, recorded := before.record.Ports[name]; recorded && !before.keepsNumber(name) {
			retired = append(retired, a.Number)
		}
	}
	err := sw.shutToMove(ctx, true, moving)
	if err == nil {
		err = sw.retire(ctx, before.userspace(), retired)
	}
	if err == nil {
		err = sw.revoking(ctx, before.userspace(), before.outdated(uses), func(s *survey, e *edit) error { return s.adoptAll(e, uses) })
	}
	if err != nil {
		return errors.Join(err, sw.shutToMove(context.WithoutCancel(ctx), false, moving))
	}
	return nil
}

func (s *survey) keepsNumber(name string) bool {
	_, sealed := s.sealed(name)
	return sealed && !s.record.Ports[name].Leaving
}

func (s *survey) adoptAll(e *edit, uses map[string]Use) error {
	for _, name := range slices.Sorted(maps.Keys(uses)) {
		if err := cmp.Or(evidence.CheckPort(name), uses[name].check()); err != nil {
			return err
		}
		if err := s.adopt(e, name, uses[name]); err != nil {
			return err
		}
	}
	return nil
}

func (s *survey) adopt(e *edit, name string, use Use) (err error) {
	if err := s.mayAdopt(name, use); err != nil {
		return err
	}
	a := s.record.Ports[name]
	if !s.keepsNumber(name) {
		if a.Number, err = s.record.nextNumber(); err != nil {
			return err
		}
		if i, exists := s.interfaces[name]; exists {
			s.takeOver(e, i, a.Number)
			if i.bridge != Bridge {
				a.Was, a.Protected = cmp.Or(max(int(i.Ofport), 0), int(i.OfportRequest)), a.Protected || i.port.Protected
			}
			if twin := s.interfaces[TwinName(name)]; twin.isCairnsPatch() {
				e.do(ovsdb.Update("Port", i.twinColumns(a.Protected), ovsdb.Is(twin.port.UUID())))
			}
		} else {
			e.attach(Bridge, e.newPort(name, protected, ovsdb.Columns{"ofport_request": a.Number, "external_ids": seal(a.Number)}))
		}
	}
	if !use.hasTwin() {
		a.TwinNumber = 0
	} else if a.TwinNumber == 0 {
		a.TwinNumber, err = s.record.nextNumber()
	}
	a.Use, a.Leaving, s.record.Appliance = use, false, s.record.Appliance || use.Role.Sends() || use.Role.Receives()
	s.record.Ports[name] = a
	return err
}

// takeOver keeps a port's rows, and so its settings. With the number 0 it gets no seal.
func (s *survey) takeOver(e *edit, i attached, n openflow.PortNumber) {
	ids := maps.Clone(i.ExternalIDs)
	delete(ids, shutKey)
	delete(ids, numberKey)
	columns := ovsdb.Columns{"ofport_request": ovsdb.Set(), "external_ids": ids}
	if n != 0 {
		maps.Copy(ids, seal(n))
		columns["ofport_request"] = n
	}
	if i.bridge != Bridge {
		s.keepAddress(e, i)
	}
	e.detach(i)
	e.attach(Bridge, ovsdb.Ref(i.port.UUID()))
	e.protect(i)
	e.set(i.Name, columns)
}

func (s *survey) mayAdopt(name string, use Use) error {
	i, exists := s.interfaces[name]
	_, isBridge := s.bridges[name]
	twin, twinExists := s.interfaces[TwinName(name)]
	switch a, adopted := s.record.Ports[name]; {
	case isBridge || i.isCairnsPatch():
		return fmt.Errorf("%s is a bridge's own port, or one of Cairn's patch ports", name)
	case exists && i.bridge != Bridge && i.bridge != s.record.Operator:
		return fmt.Errorf("%s is a port of the bridge %s", name, i.bridge)
	case exists && len(i.port.Interfaces) != 1:
		return fmt.Errorf("%s is a member of a bond", name)
	case use.hasTwin() && twinExists && !twin.isCairnsPatch():
		return fmt.Errorf("the name of its twin, %s, is taken", twin.Name)
	case adopted && a.Role != use.Role:
		return fmt.Errorf("%s has the role %s; release it first", name, a.Role)
	}
	for other, a := range s.record.Ports {
		if other != name && (a.Role.Sends() && use.Role.Sends() || a.Role.Receives() && use.Role.Receives()) {
			return fmt.Errorf("the switch has one appliance, on %s; release that first", other)
		}
	}
	return nil
}

// Release deletes an adopted port, and its twin. The agent removes its flows at the first step. But it may be dead, so they are
// also deleted here, or a port that asked for the number would get them. If Release fails, the port carries nothing until it is released or adopted again.
func (sw Switch) Release(ctx context.Context, name string) error {
	s, _, err := sw.change(ctx, func(s *survey, _ *edit) error {
		a, adopted := s.record.Ports[name]
		if !adopted {
			return fmt.Errorf("the port %s is not adopted", name)
		}
		a.Leaving = true
		s.record.Ports[name] = a
		return nil
	})
	if err == nil {
		s, err = sw.settle(ctx) // Cairn's bridge may have been deleted.
	}
	if err != nil {
		return err
	}
	if i, sealed := s.sealed(name); sealed {
		if err := sw.setShut(ctx, true, i); err != nil {
			return err
		}
	}
	if err := sw.retire(ctx, s.userspace(), []openflow.PortNumber{s.record.Ports[name].Number, s.record.Ports[name].TwinNumber}); err != nil {
		return err
	}
	_, _, err = sw.change(ctx, func(s *survey, e *edit) error {
		if !s.record.Ports[name].Leaving {
			return fmt.Errorf("another program has released or adopted %s meanwhile", name)
		}
		if i := s.interfaces[name]; i.bridge == Bridge && len(i.port.Interfaces) == 1 {
			e.detach(i)
		}
		delete(s.record.Ports, name)
		return nil
	})
	if err == nil {
		_, err = sw.settle(ctx)
	}
	if err != nil {
		return err
	}
	return sw.Shield(ctx)
}

// ForgoAppliance leaves the waypoint to its filter alone. Releasing the ports does not, since the appliance may only be getting new cables.
func (sw Switch) ForgoAppliance(ctx context.Context) error {
	_, _, err := sw.change(ctx, func(s *survey, _ *edit) error {
		for name, a := range s.record.Ports {
			if a.Role.Sends() || a.Role.Receives() {
				return fmt.Errorf("the appliance still has the port %s; release that too", name)
			}
		}
		s.record.Appliance = false
		return nil
	})
	return err
}
