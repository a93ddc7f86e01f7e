package layout

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// ErrOperator says that a bridge cannot be the operator's.
var ErrOperator = errors.New("the settings name the wrong bridge")

// Switch is an Open vSwitch on this machine. Any number of programs may change it at once, and none needs the agent.
type Switch struct {
	Database ovsdb.Database
	Daemon   vswitchd.Daemon
	// Operator is the name of the operator's bridge. It may be empty once a call has named it.
	Operator string
}

// At returns the switch whose sockets are in a folder, under their usual names.
func At(folder, operator string) Switch {
	return Switch{ovsdb.Database(filepath.Join(folder, "db.sock")), vswitchd.Daemon(folder), operator}
}

// BFD has the settings of the links that are to have any, by name. If it is nil, all stay as they are.
type BFD map[string]map[string]string

// Watch calls changed whenever Mend may have work or news, until ctx or the connection ends.
func (sw Switch) Watch(ctx context.Context, changed func()) error {
	return sw.Database.Watch(ctx, watched, changed)
}

// Mend makes what is missing of the bridges and patch ports, and puts their settings right. It returns the layout, if it
// could read one, even with an error.
func (sw Switch) Mend(ctx context.Context, bfd BFD) (*Layout, error) {
	s, err := sw.mend(ctx, bfd)
	if s == nil {
		return nil, err
	}
	return new(s.layout()), err
}

func (sw Switch) mend(ctx context.Context, bfd BFD) (s *survey, err error) {
	// It takes a step to make the bridges, one to delete a wrong patch port, and one to add it.
	const steps = 8
	wrote := true
	for i := 0; wrote && err == nil; i++ {
		if i == steps {
			return s, errors.New("another program keeps changing Cairn's bridges")
		}
		s, wrote, err = sw.change(ctx, func(s *survey, e *edit) error { return s.mend(e, bfd) })
	}
	return s, err
}

func (sw Switch) survey(ctx context.Context) (*survey, error) {
	s, err := read(ctx, sw.Database)
	if err != nil {
		return nil, err
	}
	was := s.record.Operator
	switch s.record.Operator = cmp.Or(sw.Operator, was); s.record.Operator {
	case "", Bridge, IngressBridge, WaypointBridge:
		return nil, fmt.Errorf("%w: it cannot be %q, so name a bridge of your own", ErrOperator, s.record.Operator)
	}
	if _, exists := s.bridges[was]; exists && was != s.record.Operator {
		return nil, fmt.Errorf("%w: Cairn's bridge is joined to %s, not %s, and one Open vSwitch carries the services of one switch", ErrOperator, was, s.record.Operator)
	}
	return s, nil
}

// Observe is Layout for an agent that only reports, of which each bridge may have one. If Cairn's bridge is joined to another, it has no ports.
func (sw Switch) Observe(ctx context.Context) (*Layout, error) {
	s, err := read(ctx, sw.Database)
	if err != nil {
		return nil, err
	}
	if s.record.Operator != sw.Operator {
		s.record = record{Operator: sw.Operator}
	}
	return new(s.layout()), nil
}

// change has a function edit the rows and the record, as one transaction. If another comes between, it starts again.
func (sw Switch) change(ctx context.Context, do func(*survey, *edit) error) (s *survey, wrote bool, err error) {
	for {
		if s, err = sw.survey(ctx); err != nil {
			return nil, false, err
		}
		var e edit
		if err := do(s, &e); err != nil {
			return s, false, err
		}
		if text, _ := json.Marshal(s.record); string(text) != s.root.ExternalIDs[recordKey] { // It never fails.
			ids := maps.Clone(s.root.ExternalIDs)
			ids[recordKey] = string(text)
			e.do(ovsdb.Update("Open_vSwitch", ovsdb.Columns{"external_ids": ids}), ovsdb.Durably()) // Nothing else remembers it.
		}
		if len(e) == 0 {
			return s, false, nil
		}
		// Like ovs-vsctl, every change raises next_cfg.
		first := ovsdb.Unchanged("Open_vSwitch", ovsdb.Condition{"next_cfg", "==", s.root.NextCfg}, ovsdb.Condition{"external_ids", "==", s.root.ExternalIDs})
		_, err = sw.Database.Transact(ctx, slices.Concat(edit{first}, e, edit{ovsdb.Mutate("Open_vSwitch", "next_cfg", "+=", 1)})...)
		if !errors.Is(err, ovsdb.ErrChanged) {
			return s, err == nil, err
		}
	}
}

// settle mends, and returns the database once ovs-vswitchd has acted on that and on all before it.
func (sw Switch) settle(ctx context.Context) (*survey, error) {
	s, err := sw.mend(ctx, nil)
	if err != nil {
		return nil, err
	}
	if _, err := sw.Database.Transact(ctx, ovsdb.Await("Open_vSwitch", ovsdb.Condition{"cur_cfg", ">=", s.root.NextCfg})); err != nil {
		return nil, fmt.Errorf("waiting for ovs-vswitchd: %w", err)
	}
	return sw.mend(ctx, nil)
}

// FilterHandover says whether what the operator's bridge hands over goes through the ingress filter.
func (sw Switch) FilterHandover(ctx context.Context, filtered bool) error {
	s, err := sw.settle(ctx)
	if err != nil || s.record.HandoverFiltered == filtered {
		return err
	}
	return sw.revoking(ctx, s.userspace(), []openflow.PortNumber{HandoverNumber}, func(s *survey, _ *edit) error {
		s.record.HandoverFiltered = filtered
		return nil
	})
}

// KeepZones records how far the waypoint's zones have been given out. They are VLANs at its appliance, whose memory outlasts the switch's boot.
func (sw Switch) KeepZones(ctx context.Context, zones Zones) error {
	_, _, err := sw.change(ctx, func(s *survey, _ *edit) error {
		s.record.LastZone, s.record.UsedZones = zones.Last, bytes.TrimRight(zones.Used[:], "\x00")
		return nil
	})
	return err
}

// Layout returns what the switch has, and changes nothing.
func (sw Switch) Layout(ctx context.Context) (*Layout, error) { return sw.Rehearse(ctx, nil) }
