package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits that keep the head within one record.
const (
	MaxDrains = 384
	// MaxNote bounds the bytes in a change's note or a drain's reason.
	MaxNote = 120
)

// MaxDrain is the longest that a drain may last. Anything longer belongs in the wiring.
const MaxDrain = 30 * 24 * time.Hour

// Drain keeps routes off the link at a port, or off every link of a switch.
type Drain struct {
	Switch ident.Switch
	// Port is empty for the whole switch.
	Port string
	// Until is the block time, in microseconds since 1970, from which the drain no longer holds.
	Until  int64
	Reason string
	// Duct is that for whose sake a link is drained, if any. A link has one drain at most for each, so that crews do not end each other's.
	Duct string
}

// Covers reports whether the drain is about l, whatever the time.
func (d Drain) Covers(l Link) bool {
	return d.Switch == l.A && (d.Port == "" || d.Port == l.APort) || d.Switch == l.B && (d.Port == "" || d.Port == l.BPort)
}

// SameTarget reports whether two drains that have been through Aim are of one link or switch.
func (d Drain) SameTarget(other Drain) bool { return d.Switch == other.Switch && d.Port == other.Port }

// Holds reports whether the drain is in force at a block time.
func (d Drain) Holds(time int64) bool { return time < d.Until }

// End returns when the drain runs out. A stored drain may have any expiry, and no later year than 9999
// can be written in JSON, so a later end is given as the start of that year.
func (d Drain) End() time.Time {
	return time.UnixMicro(min(d.Until, time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()))
}

// Wire returns the drain as an edit lists it.
func (d Drain) Wire() *pb.PlanDrain {
	return &pb.PlanDrain{Target: &pb.PlanPort{Switch: uint32(d.Switch), Port: d.Port, Duct: d.Duct}, Until: d.Until, Reason: d.Reason}
}

// ParseDrain is the reverse of Wire.
func ParseDrain(d *pb.PlanDrain) Drain {
	return Drain{ident.Switch(d.Target.GetSwitch()), d.Target.GetPort(), d.Until, d.Reason, d.Target.GetDuct()}
}

func compareDrains(a, b Drain) int {
	return cmp.Or(cmp.Compare(a.Switch, b.Switch), cmp.Compare(a.Port, b.Port), cmp.Compare(a.Duct, b.Duct))
}

// Aim checks a drain's target, and makes a link's drain name its lower end, so that both ends mean the same drain.
func (p *Plan) Aim(d Drain) (Drain, error) {
	if p.Switch(d.Switch) == nil {
		return d, fmt.Errorf("there is no switch number %d", d.Switch)
	}
	if d.Duct != "" && (d.Port == "" || !p.DrainsNameDucts() || len(d.Duct) > netfile.MaxName || !netfile.IsVisible(d.Duct)) {
		return d, fmt.Errorf("this drain cannot name the duct %.80q", d.Duct)
	}
	if d.Port == "" {
		return d, nil
	}
	id, ok := p.LinkAt(d.Switch, d.Port)
	if !ok {
		return d, p.noLink(d.Switch, d.Port)
	}
	l := p.Link(id)
	d.Switch, d.Port = l.A, l.APort
	return d, nil
}

// LastDrains returns, for each link or switch that has any, the drain that ends last.
func (p *Plan) LastDrains() (last []Drain) {
	for _, d := range p.head.Drains {
		if n := len(last) - 1; n < 0 || !last[n].SameTarget(d) {
			last = append(last, d)
		} else if d.Until > last[n].Until {
			last[n] = d
		}
	}
	return last
}

// DrainsNameDucts reports whether the rules in force let a drain have a Duct.
func (p *Plan) DrainsNameDucts() bool { return p.Rules() >= evidence.Rules5 }

// DrainText describes one of p's drains.
func (p *Plan) DrainText(d Drain) string {
	text := p.DrainedText(d) + " until " + d.End().UTC().Format(time.RFC3339)
	if d.Reason != "" {
		text += ": " + d.Reason
	}
	return text
}

// DrainedText names what a drain is of.
func (p *Plan) DrainedText(d Drain) string {
	if d.Duct != "" {
		return p.TargetText(d.Switch, d.Port) + " for the duct " + d.Duct
	}
	return p.TargetText(d.Switch, d.Port)
}

// TargetText names the link at a port, or with no port the switch.
func (p *Plan) TargetText(sw ident.Switch, port string) string {
	if id, ok := p.LinkAt(sw, port); ok {
		return p.LinkText(p.Link(id))
	}
	return p.Switch(sw).Name
}

// CutShort returns p's drains that hold at a block time, and whose switch or either of whose ports the later
// plan puts to use before they run out. A port that is left with no link is not put to use.
func (p *Plan) CutShort(next *Plan, now int64) (cut []Drain) {
	freed := func(end Drain) bool {
		target, err := next.Aim(end)
		i, drained := slices.BinarySearchFunc(next.head.Drains, target, compareDrains)
		return err == nil && (!drained || next.head.Drains[i].Until < end.Until)
	}
	for _, d := range p.head.Drains {
		far := d
		if id, isLink := p.LinkAt(d.Switch, d.Port); isLink {
			wire := p.Link(id).From(d.Switch)
			far.Switch, far.Port = wire.Peer, wire.PeerPort
		}
		if d.Holds(now) && (freed(d) || freed(far)) {
			cut = append(cut, d)
		}
	}
	return cut
}

func (p *Plan) editDrains(edit *pb.PlanEdit) error {
	var edits []Drain
	// A drain stays with its port when the wiring changes, and goes if the port is left empty.
	for _, d := range p.head.Drains {
		if d, err := p.Aim(d); err == nil {
			edits = append(edits, d)
		}
	}
	slices.SortStableFunc(edits, func(a, b Drain) int { return cmp.Compare(a.Until, b.Until) })
	for _, target := range edit.Undrain {
		d, err := p.Aim(ParseDrain(&pb.PlanDrain{Target: target}))
		if err != nil {
			return err
		}
		edits = append(edits, d)
	}
	for _, wire := range edit.Drains {
		d, err := p.Aim(ParseDrain(wire))
		if err = cmp.Or(err, checkNote(d.Reason)); err != nil {
			return err
		}
		if d.Until <= 0 {
			return errors.New("a drain needs an expiry")
		}
		edits = append(edits, d)
	}
	p.head.Drains = upsert(nil, edits, compareDrains, func(d Drain) bool { return d.Until == 0 })
	if n := len(p.head.Drains); n > MaxDrains {
		return fmt.Errorf("that makes %d drains; the limit is %d", n, MaxDrains)
	}
	return nil
}

// admitUndrains refuses the end of a drain that is not listed. A cairnctl that knows nothing of drains' ducts sends that, and would report success.
func (p *Plan) admitUndrains(c *Change) error {
	if !c.OnCall || !p.DrainsNameDucts() {
		return nil
	}
	edit, err := c.Edit()
	for _, target := range edit.GetUndrain() {
		d, _ := p.Aim(ParseDrain(&pb.PlanDrain{Target: target})) // The change applies.
		if _, listed := slices.BinarySearchFunc(p.head.Drains, d, compareDrains); !listed {
			return fmt.Errorf("the plan lists no such drain of %s; upgrade cairnctl, if it is of an earlier release", p.DrainedText(d))
		}
	}
	return err
}

func checkNote(note string) error {
	if len(note) > MaxNote {
		return fmt.Errorf("the note has %d bytes; the limit is %d", len(note), MaxNote)
	}
	if !netfile.IsVisible(note) {
		return fmt.Errorf("the note %q holds a line break or an invisible character", note)
	}
	return nil
}
