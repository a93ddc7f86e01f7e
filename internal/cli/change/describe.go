package change

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Op says what a change does to one thing.
type Op string

// The operations.
const (
	Added   Op = "+"
	Removed Op = "-"
	Altered Op = "~"
)

// Line is one difference between two plans.
type Line struct {
	Op Op `json:"op"`
	// Kind is rules, controller, operator, threshold, promise, reader, on-call, application, switch, link,
	// policy, service, region or drain.
	Kind string `json:"kind"`
	Text string `json:"text"`
}

func (l Line) String() string { return fmt.Sprintf("%s %s %s", l.Op, l.Kind, l.Text) }

type describer struct {
	old, next *plan.Plan
	lines     []Line
}

func (d *describer) add(op Op, kind, format string, args ...any) {
	d.lines = append(d.lines, Line{op, kind, fmt.Sprintf(format, args...)})
}

// Describe lists everything that a change does, matters of trust first.
func Describe(p *Proposal) []Line {
	d := &describer{old: p.Base, next: p.Next}
	if was, is := d.old.Rules(), d.next.Rules(); was != is {
		d.add(Altered, "rules", "version %d -> %d; from then on NO EARLIER RELEASE can run the cluster", was, is)
	}
	d.roster()
	d.access()
	d.grants()
	d.switches()
	d.stillRevoked()
	d.traffic()
	d.coverage()
	d.links()
	edit, _ := p.Change.Edit() // It was decoded to make p.Next.
	d.ducts(edit)
	d.drains(edit, p.Change.Ends)
	return d.lines
}

// compare describes two lists of rows.
func compare[T, K comparable](d *describer, old, next []T, key func(T) K, text func(T) (kind, text string)) {
	set, _ := difference(old, next, key)
	unset, _ := difference(next, old, key)
	for i, rows := range [][]T{unset, set} {
		for _, row := range rows {
			kind, text := text(row)
			d.add([]Op{Removed, Added}[i], kind, "%s", text)
		}
	}
}

func itself[T any](v T) T { return v }

// MemberText describes a controller.
func MemberText(m cert.Member) string {
	return fmt.Sprintf("%s in %s at %s %s %s, %s", m.Name, m.Site, m.PeerAddress, m.SwitchAddress, m.APIAddress, m.Key.Public())
}

func (d *describer) roster() {
	old, next := d.old.Roster(), d.next.Roster()
	members := func(r *cert.Roster) (texts []string) {
		for _, m := range r.Members {
			texts = append(texts, MemberText(m))
		}
		return texts
	}
	compare(d, members(old), members(next), itself, func(m string) (string, string) { return "controller", m })
	compare(d, old.Operators, next.Operators, itself, func(k keys.Public[keys.Operator]) (string, string) { return "operator", k.String() })
	if old.Threshold != next.Threshold || len(old.Operators) != len(next.Operators) {
		d.add(Altered, "threshold", "%d of %d -> %d of %d", old.Threshold, len(old.Operators), next.Threshold, len(next.Operators))
	}
	if was, is := d.old.Head(), d.next.Head(); was.Latency != is.Latency || was.Rate != is.Rate {
		d.add(Altered, "promise", "%v at %d/s -> %v at %d/s", was.Latency, was.Rate, is.Latency, is.Rate)
	}
	if was, is := d.old.Head(), d.next.Head(); was.StatedRoundTrip != is.StatedRoundTrip {
		d.add(Altered, "promise", "across round trips of %v -> %v", was.RoundTrip(), is.RoundTrip())
	}
}

// AccessText describes a reader's or on-call key.
func AccessText(a plan.Access) (kind, text string) {
	if kind = "reader"; a.Role == plan.OnCall {
		kind = "on-call"
	}
	return kind, a.Name + ", " + a.KeyText()
}

func (d *describer) access() { compare(d, d.old.Access(), d.next.Access(), itself, AccessText) }

func switchText(s *plan.Switch) string {
	text := fmt.Sprintf("%s in %s", s.Role, s.Region)
	if s.Position != nil {
		text += fmt.Sprintf(" at %v,%v", s.Position.Lat, s.Position.Lon)
	}
	return text
}

func (d *describer) switches() {
	for id := range ident.Switch(d.next.NumSwitches()) {
		was, is := d.old.Switch(id), d.next.Switch(id)
		switch {
		case was == is:
			continue
		case was == nil:
			d.add(Added, "switch", "%s, %s", is.Name, switchText(is))
			was = new(plan.Switch)
		case !reflect.DeepEqual(was.Row(), is.Row()):
			d.add(Altered, "switch", "%s, %s -> %s", is.Name, switchText(was), switchText(is))
		}
		for g := was.Generation + 1; g <= is.Generation; g++ {
			d.add(Altered, "switch", "%s takes key %d, %s", is.Name, g, is.Key(g).Public())
		}
		if is.Revoked && !was.Revoked {
			d.add(Removed, "switch", "%s is revoked", is.Name)
		} else if was.Revoked && !is.Revoked {
			d.add(Added, "switch", "%s is no longer revoked", is.Name)
		}
	}
}

// stillRevoked names the revoked switches that the change alters, or gives a link or a service, as if they were back.
func (d *describer) stillRevoked() {
	used := map[ident.Switch]bool{}
	for _, is := range plan.DiffLinks(d.old, d.next) {
		if is != nil {
			used[is.A], used[is.B] = true, true
		}
	}
	for _, s := range d.next.Services() {
		if old, _ := d.old.Service(s.Name); old != s {
			used[s.From], used[s.To] = true, true
		}
	}
	for id := range ident.Switch(d.old.NumSwitches()) {
		if was, is := d.old.Switch(id), d.next.Switch(id); was.Revoked && is.Revoked && (used[id] || was != is) {
			d.add(Altered, "switch", "%s stays revoked, and carries no route until it has a new key", is.Name)
		}
	}
}

func (d *describer) traffic() {
	compare(d, d.old.Policies(), d.next.Policies(), itself, func(p plan.Policy) (string, string) { return "policy", PolicyText(p) })
	if slices.Equal(d.old.Services(), d.next.Services()) {
		return
	}
	compare(d, serviceRows(d.old), serviceRows(d.next), itself, func(s netfile.Service) (string, string) {
		return "service", s.Name + ", " + s.Text()
	})
}

// PolicyText describes a policy.
func PolicyText(p plan.Policy) string {
	return fmt.Sprintf("from %s to %s via %s", p.FromRegion, p.ToRegion, p.Via)
}

// UncoveredText describes a region that no policy names.
func UncoveredText(r plan.Region) string {
	return fmt.Sprintf("%q (%s) is covered by no policy", r.Name, some(r.Switches, " "))
}

// coverage names the regions in which the change leaves a switch outside every policy for the first time.
func (d *describer) coverage() {
	if len(d.old.Policies())+len(d.next.Policies()) == 0 {
		return
	}
	outside := map[string]bool{}
	for _, r := range d.old.Uncovered() {
		for _, name := range r.Switches {
			outside[name] = true
		}
	}
	for _, r := range d.next.Uncovered() {
		if slices.ContainsFunc(r.Switches, func(name string) bool { return !outside[name] }) {
			d.add(Altered, "region", "%s", UncoveredText(r))
		}
	}
}

func (d *describer) links() {
	for was, is := range plan.DiffLinks(d.old, d.next) {
		if was != nil && is != nil && was.B == is.B && was.BPort == is.BPort {
			d.add(Altered, "link", "%s, floor %d -> %d", d.old.LinkText(*was), was.Floor, is.Floor)
			continue
		}
		if was != nil {
			d.add(Removed, "link", "%s", d.old.LinkText(*was))
		}
		if is != nil {
			d.add(Added, "link", "%s, floor %d%s%s", d.next.LinkText(*is), is.Floor, d.next.Ducts(*is).Phrase(), d.next.CapacityOf(*is).Phrase())
		}
	}
}

// ducts describes the links that stay, in other ducts or with another capacity.
func (d *describer) ducts(edit *pb.PlanEdit) {
	for _, wire := range edit.Wire {
		l := linkOf(wire)
		id, planned := d.old.LinkAt(l.A, l.APort)
		if !planned || d.old.Link(id).B != l.B || d.old.Link(id).BPort != l.BPort {
			continue
		}
		if was, is := d.old.CapacityOf(l), d.next.CapacityOf(l); was != is {
			d.add(Altered, "link", "%s, capacity %s -> %s", d.next.LinkText(l), cmp.Or(was.String(), "unlimited"), cmp.Or(is.String(), "unlimited"))
		}
		if was, is := d.old.Ducts(l), d.next.Ducts(l); was != is {
			d.add(Altered, "link", "%s, duct %q -> %q", d.next.LinkText(l), was, is)
		}
	}
}

// drains reads the change itself, since the drains of a proposal's base are only the drafter's word.
func (d *describer) drains(edit *pb.PlanEdit, ends []plan.Drain) {
	for _, ended := range ends {
		d.add(Removed, "drain", "%s", d.old.DrainText(ended))
	}
	for _, target := range edit.Undrain {
		d.add(Removed, "drain", "%s", d.next.DrainedText(plan.ParseDrain(&pb.PlanDrain{Target: target})))
	}
	for _, wire := range edit.Drains {
		d.add(Added, "drain", "%s", d.next.DrainText(plan.ParseDrain(wire)))
	}
}
