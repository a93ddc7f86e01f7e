package blackbox

import (
	"fmt"
	"net/netip"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const filterTable = 250

// match tells the rules of one switch apart, since no service here names a port.
type match struct {
	prefix string
	label  uint64
}

func matchOf(f *pb.Flow) match { return match{string(f.Match.GetPrefix()), f.Match.GetLabel()} }

type entry struct {
	sw int
	match
}

// Install follows a packet of each service whose rules have changed, so every mixture of rules that the network has is judged.
func (d *device) Install(set, remove []*pb.Flow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, rule := range remove {
		delete(d.rules, matchOf(rule))
		get(0, d.agent.DeleteFlow(rule, 0))
	}
	for _, rule := range set {
		d.rules[matchOf(rule)] = rule
		get(0, d.agent.SetFlow(rule, 0))
		if d.entries[rule.Cookie] == nil {
			d.entries[rule.Cookie] = map[entry]bool{}
		}
		if m := matchOf(rule); m.prefix != "" {
			d.entries[rule.Cookie][entry{d.id, m}] = true
		}
	}
	for _, rule := range set {
		for e := range d.entries[rule.Cookie] {
			d.Walks = append(d.Walks, d.follow(e))
		}
	}
}

func (f *fleet) follow(at entry) walk {
	w := walk{At: now(), Prefix: fmt.Sprintf("%x", at.prefix), Path: []int{at.sw}}
	for met := map[entry]bool{}; !met[at]; {
		met[at] = true
		actions := f.devices[at.sw].rules[at.match].GetActions()
		for _, action := range actions {
			switch a := action.Kind.(type) {
			case *pb.Action_PushLabel:
				at.match = match{label: a.PushLabel}
			case *pb.Action_SetLabel:
				at.match = match{label: a.SetLabel}
			case *pb.Action_Output:
				at.sw = f.Network.Links[number(a.Output)].beyond(at.sw)
				w.Path = append(w.Path, at.sw)
			case *pb.Action_GotoTable:
				if w.Delivered = a.GotoTable != filterTable; !w.Delivered {
					w.Filters = append(w.Filters, at.sw)
				}
			}
		}
		if len(actions) == 0 || w.Delivered {
			return w
		}
	}
	w.Looped = true
	return w
}

// carries says which service's packets do not reach its last switch.
func (f *fleet) carries(all services) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, s := range all {
		w := f.follow(entry{number(s.From), match{prefix: string(agent.PrefixBytes(netip.MustParsePrefix(s.Prefix)))}})
		if !w.Delivered || w.Path[len(w.Path)-1] != number(s.To) {
			return fmt.Errorf("the rules of %s, which is %+v, give %+v", name, s, w)
		}
	}
	return nil
}
