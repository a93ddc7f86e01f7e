package trace

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// Tag is what is known of a frame's VLAN, which is 0 if it has no tag. A packet that is sent
// with the zero Tag stands for those of every VLAN that no service starts at.
type Tag struct {
	VLAN  uint16
	Known bool
}

// departedCondition is that of the part of the fence which drops the frames that have left a service.
var departedCondition = "eth_src=" + rule.Departed.String()

// tag returns the one that a tenant's first rule asks for.
func (e *entry) tag() Tag {
	if vlan, ok := rule.VLANOf(e.other); ok && e.isRule() {
		return Tag{vlan, true}
	}
	return Tag{}
}

var untagged = Tag{Known: true}

// post is the packets that a sentry takes.
type post struct {
	prefix netip.Prefix
	vlan   uint16
}

func (t *Table) hasSentry(prefix netip.Prefix, vlan uint16) bool {
	return t.sentries[post{}] || t.sentries[post{prefix, vlan}]
}

// lacksSentry reports whether some tenant's packets would fall to the operator's flows if its port got another number.
func (t *Table) lacksSentry() bool {
	for from, guards := range t.bars {
		if slices.ContainsFunc(guards, func(g *entry) bool { return len(g.actions) > 0 && !t.hasSentry(g.prefix, from.VLAN) }) {
			return true
		}
	}
	return false
}

// bar ends a way, and reports so, if a bar or a sentry keeps the packet from what its last step has found.
func (f *follower) bar(steps []Step) bool {
	at := steps[len(steps)-1]
	if at.table != 0 || len(at.labels) > 0 {
		return false
	}
	e, table := at.entry, f.Table(at.Switch)
	asks := e != nil && e.isRule() && e.inPort == "" && len(e.actions) > 0
	bars := table.bars[rule.Attachment{Port: at.Port, VLAN: rule.AnyVLAN}]
	if at.tag.Known {
		bars = slices.Concat(bars, table.bars[rule.Attachment{Port: at.Port, VLAN: at.tag.VLAN}])
	}
	for _, bar := range bars {
		switch admission := len(bar.actions) > 0; {
		case !bar.prefix.Contains(f.packet.Dst):
			continue
		case admission && (e == nil || e.priority < rule.SentryPriority-1) && table.hasSentry(bar.prefix, at.tag.VLAN):
			steps[len(steps)-1].entry = nil
		case admission || !asks:
			continue
		}
		f.end(append(steps, Step{End: at.End, table: bar.table, wrapping: at.wrapping, entry: bar, doubtful: at.doubtful}), Barred)
		return true
	}
	if asks && !at.tag.Known && !f.auditing { // An audit sends a packet for each of those VLANs.
		f.barByVLAN(steps)
	}
	return false
}

// barByVLAN adds a way for each VLAN of the in-port whose packet would come to the last step's rule, and be barred from it.
func (f *follower) barByVLAN(steps []Step) {
	at := steps[len(steps)-1]
	table, tagged, vlans := f.Table(at.Switch), f.packet, []uint16(nil)
	for from := range table.bars {
		if from.Port == at.Port && from.VLAN != rule.AnyVLAN {
			vlans = append(vlans, from.VLAN)
		}
	}
	slices.Sort(vlans)
	for _, vlan := range vlans {
		at.tag, tagged.Tag = Tag{vlan, true}, Tag{vlan, true}
		if len(f.ways) < maxWays/2 && !slices.ContainsFunc(table.matching(&at, &tagged), func(e *entry) bool { return e.isRule() && e.priority > at.entry.priority }) {
			f.bar(append(slices.Clip(steps[:len(steps)-1]), at))
		}
	}
}

// trespasses reports whether an application's service with no first port would take a packet from a circuit that only others use.
func (j *Judge) trespasses(s plan.Service, p Packet) bool {
	owners := j.owners[s.From][plan.Attachment{Port: p.Port, VLAN: p.Tag.VLAN}]
	return s.Owner != 0 && p.Tag.Known && len(owners) > 0 && !slices.Contains(owners, s.Owner)
}

func (j *Judge) noteOwner(s plan.Service) {
	for _, c := range s.Circuits() {
		if j.owners[c.Switch] == nil {
			j.owners[c.Switch] = map[plan.Attachment][]ident.Application{}
		}
		if at := j.owners[c.Switch]; !slices.Contains(at[c.Attachment], s.Owner) {
			at[c.Attachment] = append(at[c.Attachment], s.Owner)
		}
	}
}

// exposed returns all that a switch's tenants may send, if such a service starts there.
func (j *Judge) exposed(sw ident.Switch) (all []origin) {
	if !slices.ContainsFunc(j.entrances[entrance{sw: sw}], func(s *plan.Service) bool { return s.Owner != 0 }) {
		return nil
	}
	for _, c := range slices.SortedFunc(maps.Keys(j.owners[sw]), func(a, b plan.Attachment) int {
		return cmp.Or(cmp.Compare(a.Port, b.Port), cmp.Compare(a.VLAN, b.VLAN))
	}) {
		for _, k := range everywhere {
			all = append(all, j.originOf(plan.Service{From: sw, In: c, Prefix: k.prefix}))
		}
	}
	return all
}

// exit returns the port and VLAN that a service's rule hands the packet to at the way's end, if one does.
func (w Way) exit() plan.Attachment {
	last := w.Steps[len(w.Steps)-1].entry
	if last == nil || !last.isRule() {
		return plan.Attachment{}
	}
	r, _ := rule.Parse(last.flow())
	return plan.Attachment(r.Exit().Attachment)
}

// leaks reports whether a tenant's packet is delivered elsewhere than at its service's end, or a tenant is handed another's.
func (j *Judge) leaks(p Packet, w Way) bool {
	if w.Fate != Delivered || p.hasServiceLabel() {
		return false
	}
	exit := w.exit()
	s, served := j.Service(p)
	if j.trespasses(s, p) {
		return true
	}
	if s.In.Port == "" && s.Out.Port == "" {
		if exit.Port == "" {
			return false
		}
		// The operator's flows may have brought it to the service's first switch.
		if i := slices.IndexFunc(w.Steps, func(s Step) bool { return s.entry != nil && s.entry.isRule() }); !served {
			s, served = j.Service(Packet{End: w.Steps[i].End, Tag: w.Steps[i].entry.tag(), Dst: p.Dst})
		}
	}
	return !served || j.id(w.Last()) != s.To || exit != s.Out
}
