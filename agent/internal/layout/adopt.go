package layout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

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
	return new(s.layout()), s.adoptAll(new(edit), uses)
}

// AdoptAll is Adopt for several ports, in one transaction.
func (sw Switch) AdoptAll(ctx context.Context, uses map[string]Use) error {
	if _, err := sw.Rehearse(ctx, uses); err != nil {
		return err
	}
	before, err := sw.settle(ctx)
	if err != nil {
		return err
	}
	var moving []attached
	for name := range uses {
		if i, exists := before.interfaces[name]; exists && i.bridge != Bridge {
			moving = append(moving, i)
		}
	}
	if err = sw.setShut(ctx, true, moving...); err == nil {
		err = sw.Daemon.Forget(ctx, before.userspace())
	}
	if err == nil {
		err = sw.revoking(ctx, before.userspace(), before.outdated(uses), func(s *survey, e *edit) error { return s.adoptAll(e, uses) })
	}
	if err != nil {
		return errors.Join(err, sw.setShut(context.WithoutCancel(ctx), false, moving...))
	}
	after, err := sw.settle(ctx)
	if err != nil {
		return err
	}
	for name, p := range after.layout().Ports {
		if _, asked := uses[name]; !asked || p.Number != 0 {
			continue
		}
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
	if _, sealed := s.sealed(name); !sealed || a.Leaving {
		if a.Number, err = s.record.nextNumber(); err != nil {
			return err
		}
		if i, exists := s.interfaces[name]; exists {
			e.takeOver(i, a.Number)
			if i.bridge != Bridge {
				a.Was = max(int(i.Ofport), 0)
			}
		} else {
			e.attach(Bridge, e.newPort(name, true, ovsdb.Columns{"ofport_request": a.Number, "external_ids": seal(a.Number)}))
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

// takeOver keeps an interface's row, and so its type and options.
func (e *edit) takeOver(i attached, n openflow.PortNumber) {
	ids := maps.Clone(i.ExternalIDs)
	maps.Copy(ids, seal(n))
	e.detach(i)
	e.attach(Bridge, ovsdb.Ref(i.port.UUID()))
	e.protect(i)
	e.set(i.Name, ovsdb.Columns{"ofport_request": n, "external_ids": ids})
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

// Release deletes an adopted port, and its twin. The agent removes its flows at the first step. But it may be dead, so the port is
// also shut, which leaves them no effect. If Release fails, the port carries nothing until it is released or adopted again.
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
	if err != nil {
		return err
	}
	if i, sealed := s.sealed(name); sealed {
		if err := sw.setShut(ctx, true, i); err != nil {
			return err
		}
	}
	if err := sw.Daemon.Forget(ctx, s.userspace()); err != nil {
		return err
	}
	_, _, err = sw.change(ctx, func(s *survey, e *edit) error {
		if !s.record.Ports[name].Leaving {
			return fmt.Errorf("another program has released or adopted %s meanwhile", name)
		}
		if i, sealed := s.sealed(name); sealed {
			e.detach(i)
		}
		delete(s.record.Ports, name)
		return nil
	})
	if err == nil {
		_, err = sw.settle(ctx)
	}
	return err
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

// setShut takes interfaces of one bridge, and does nothing to one that has no device.
func (sw Switch) setShut(ctx context.Context, shut bool, interfaces ...attached) error {
	if len(interfaces) == 0 {
		return nil
	}
	var ports sync.Map
	conn, err := sw.Daemon.Connect(ctx, interfaces[0].bridge, func(e openflow.Event) {
		if change, ok := e.(openflow.PortChange); ok {
			ports.Store(ovsdb.Optional(change.Number), change.Port)
		}
	}, func(c *openflow.Conn) error {
		const noFrames = 0xffff // No flow names this listener.
		err := c.Watch(noFrames)
		for _, i := range interfaces {
			if p, present := ports.Load(i.Ofport); present && err == nil {
				err = c.SetShut(p.(openflow.Port), shut)
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("shutting or opening ports of %s: %w", interfaces[0].bridge, err)
	}
	_ = conn.Close() // It says only that it was closed.
	return nil
}
