package delivery

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// terms is what a service asks of its packets' journey.
type terms struct {
	from, to int
	in       circuit
	out      exit
	via      netfile.Role
	// avoided has switches and links.
	avoided trail
	ducts   netfile.Ducts
	maxCost uint64
	// former are those of the service that had the claim before. Its rules stay until the controllers have heard of the change.
	former *terms
}

func (r *replay) termsOf(s netfile.Service) *terms {
	t := &terms{
		from: r.index[s.From], to: r.index[s.To], in: circuit{s.FromPort, uint64(s.FromVLAN)}, out: exit{circuit: circuit{s.ToPort, uint64(s.ToVLAN)}},
		ducts: netfile.Ducts(s.AvoidDucts), maxCost: s.MaxCost,
	}
	t.via = r.policies[[2]string{r.network.Switches[t.from].Region, r.network.Switches[t.to].Region}]
	if s.Line {
		t.in.vlan, t.out.vlan = cmp.Or(t.in.vlan, wholePort), cmp.Or(t.out.vlan, wholePort)
		t.via = oneWayFor(t.via, r.policies[[2]string{r.network.Switches[t.to].Region, r.network.Switches[t.from].Region}])
	}
	mac, _ := hex.DecodeString(strings.ReplaceAll(s.ToMAC, ":", "")) // checked on loading
	copy(t.out.mac[:], mac)
	for _, name := range s.AvoidSwitches.Items() {
		if sw, known := r.index[name]; known {
			t.avoided.switches = append(t.avoided.switches, sw)
		}
	}
	for _, end := range s.AvoidLinks.Items() {
		name, port, _ := strings.Cut(end, ":")
		if link, wired := r.truth.LinkAt(name, port); wired {
			t.avoided.links = append(t.avoided.links, link)
		}
	}
	return t
}

// judge reports whether a journey is a delivery under some terms, and what is wrong with it unless former terms allow it.
func (r *replay) judge(t *terms, j *journey) (delivered bool, fault string) {
	if j.fault != "" {
		return false, j.fault
	}
	if fault = r.breach(t, j); fault == "" {
		return j.exit != nil && !j.misfit, ""
	}
	for t = t.former; t != nil; t = t.former {
		if r.breach(t, j) == "" {
			return false, ""
		}
	}
	return false, fault
}

// breach says how a journey goes against some terms, if it does.
func (r *replay) breach(t *terms, j *journey) string {
	for _, sw := range t.avoided.switches {
		if slices.Contains(j.switches, sw) {
			return "sent packets to the avoided switch " + r.network.Switches[sw].Name
		}
	}
	for _, link := range j.links {
		if slices.Contains(t.avoided.links, link) || t.ducts != "" && t.ducts.Meets(r.network.Links[link].Ducts) {
			return "sent packets over the avoided link " + r.linkName(link)
		}
	}
	if j.exit == nil {
		return ""
	}
	passed := 0
	for _, sw := range j.filters {
		if r.network.Switches[sw].Role == t.via.At(passed) {
			passed++
		}
	}
	switch missed := t.via.At(passed); {
	case missed != "":
		return "delivered packets that had passed no " + string(missed)
	case j.at() != t.to:
		return "delivered packets at another switch, " + r.network.Switches[j.at()].Name
	case j.exit.circuit != t.out.circuit:
		return "delivered packets to another port or VLAN"
	case j.exit.mac != t.out.mac:
		return "delivered packets to another MAC address"
	case t.maxCost > 0 && r.plannedCost(j.path) > t.maxCost:
		return "took a path that costs more than it may"
	}
	return ""
}

// plannedCost leaves out what links have come to cost since, of which the controllers may not have heard.
func (r *replay) plannedCost(path []turn) (cost uint64) {
	for _, t := range path {
		cost += uint64(r.network.Links[t.links[0]].Cost)
	}
	return cost
}

func (f *fibres) linkName(link int) string {
	return f.network.Links[link].A + ":" + f.network.Links[link].APort
}

// shareRisk reports whether one accident would cut both links.
func (f *fibres) shareRisk(a, b int) bool {
	if x, y := f.network.Links[a].Ducts, f.network.Links[b].Ducts; x != "" && y != "" {
		return x.Meets(y)
	}
	x, y := f.truth.Ends(a), f.truth.Ends(b)
	return x == y || x == [2]int{y[1], y[0]}
}

// partner returns the other of a service's diverse pair, or nil. An application's services have its name and a slash before their own.
func (r *replay) partner(s *service) *service {
	if s.DiverseFrom == "" {
		return nil
	}
	owner := s.Name[:strings.LastIndexByte(s.Name, '/')+1]
	if other := r.named[owner+s.DiverseFrom]; other != nil && other != s && owner+other.DiverseFrom == s.Name {
		return other
	}
	return nil
}

// judgePair tells of a risk that a service shares with its partner while both work.
// Before the end, it passes over a pair whose rules may be those of former terms.
func (r *replay) judgePair(s *service, atEnd bool) {
	for _, other := range r.partner(s).directions() {
		if s.removed || !s.works || !other.works || s.sharing || other.sharing || !atEnd && (s.former != nil || other.former != nil) {
			continue
		}
		if risk := r.sharedRisk(s, other); risk != "" {
			s.sharing = true
			r.Violations = append(r.Violations, fmt.Sprintf("the diverse services %s and %s shared %s", min(s.Name, other.Name), max(s.Name, other.Name), risk))
		}
	}
}

func (r *replay) sharedRisk(a, b *service) string {
	for _, sw := range a.trail.switches {
		if common := (sw == a.from || sw == a.to) && (sw == b.from || sw == b.to); !common && slices.Contains(b.trail.switches, sw) {
			return "the switch " + r.network.Switches[sw].Name
		}
	}
	for _, link := range a.trail.links {
		if slices.ContainsFunc(b.trail.links, func(other int) bool { return r.shareRisk(link, other) }) {
			return "a risk of the link " + r.linkName(link)
		}
	}
	return ""
}
