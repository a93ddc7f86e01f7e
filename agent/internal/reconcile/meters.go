package reconcile

import "github.com/cairn-sdn/cairn/internal/switches/openflow"

// setMeters writes those that differ. It deletes one that the bridge will not change, since its flows must not pass at a former rate.
func (p *pass) setMeters(wanted map[openflow.MeterID]openflow.Meter) {
	if p.meters == nil {
		p.readMeters()
	}
	var changes []openflow.MeterChange
	for id, m := range wanted {
		if held, has := p.meters[id]; !has {
			changes = append(changes, openflow.MeterChange{Meter: m, Command: openflow.AddMeter})
		} else if held != m {
			changes = append(changes, openflow.MeterChange{Meter: m, Command: openflow.ModifyMeter})
		}
	}
	if !p.changeMeters(changes) {
		p.deleteMeters(func(m openflow.Meter) bool { return wanted[m.ID].ID != 0 && wanted[m.ID] != m })
	}
}

func (p *pass) deleteMeters(goes func(openflow.Meter) bool) {
	var changes []openflow.MeterChange
	for _, m := range p.meters {
		if goes(m) {
			changes = append(changes, openflow.MeterChange{Meter: m, Command: openflow.DeleteMeter})
		}
	}
	p.changeMeters(changes)
}

// changeMeters reports whether the bridge has made them all.
func (p *pass) changeMeters(changes []openflow.MeterChange) bool {
	if p.failure != nil || len(changes) == 0 {
		return p.failure == nil
	}
	if p.note(p.bridge.ChangeMeters(changes...)) != nil {
		p.readMeters()
		return false
	}
	for _, c := range changes {
		if p.meters[c.ID] = c.Meter; c.Command == openflow.DeleteMeter {
			delete(p.meters, c.ID)
		}
	}
	return true
}

func (p *pass) readMeters() {
	if p.meters = nil; p.failure != nil {
		return
	}
	var all []openflow.Meter
	if all, p.failure = p.bridge.Meters(); p.failure != nil {
		return
	}
	p.meters = make(map[openflow.MeterID]openflow.Meter, len(all))
	for _, m := range all {
		p.meters[m.ID] = m
	}
}
