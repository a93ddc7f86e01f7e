package check

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// planFacts is what a plan has under the root besides its wiring and drains. It follows the plan's edits.
type planFacts struct {
	head *pb.PlanHead
	// records holds the other records by key. A key starts with a letter for its kind.
	records  map[string][]byte
	services map[string]uint32
	// numbered counts the numbers that services have been given.
	numbered uint64
	// enrolled holds each switch's record, by name.
	enrolled map[string]*pb.PlanSwitch
}

func newPlanFacts(cluster hash, founded int64) *planFacts {
	start := &pb.PlanMark{Hash: cluster[:]}
	return &planFacts{
		head: &pb.PlanHead{
			Format: 1, Cluster: cluster[:], Founded: founded, Latest: start, Base: start,
			Promise: &pb.PlanPromise{LatencyMs: uint32(defaultPromise.Milliseconds()), Rate: defaultRate},
		},
		records: map[string][]byte{}, services: map[string]uint32{}, enrolled: map[string]*pb.PlanSwitch{},
	}
}

func encoded(m interface{ MarshalVT() ([]byte, error) }) []byte {
	b, _ := m.MarshalVT() // It cannot fail.
	return b
}

// follow moves the plan's marks past a change or a recovery.
func (f *planFacts) follow(digest hash, onCall bool) {
	latest := sha256.Sum256(slices.Concat(f.head.Latest.Hash, digest[:]))
	f.head.Latest = &pb.PlanMark{Serial: f.head.Latest.Serial + 1, Hash: latest[:]}
	if !onCall {
		f.head.Base = &pb.PlanMark{Serial: f.head.Base.Serial + 1, Hash: digest[:]}
	}
}

// withdraw brings the withdrawals up to date after a change, which may add one. None binds an operator's own removal.
func (f *planFacts) withdraw(change hash, r *roster, added *pb.PlanWithdrawal) error {
	held := slices.DeleteFunc(f.head.Withdrawals, func(w *pb.PlanWithdrawal) bool {
		return !slices.ContainsFunc(r.Operators, func(k []byte) bool { return bytes.Equal(k, w.Operator) })
	})
	withdrawn := slices.ContainsFunc(held, func(w *pb.PlanWithdrawal) bool { return bytes.Equal(w.Change, change[:]) })
	f.head.Withdrawals = slices.DeleteFunc(held, func(w *pb.PlanWithdrawal) bool { return w.Follows < f.head.Base.Serial })
	if added != nil {
		f.head.Withdrawals = append(f.head.Withdrawals, &pb.PlanWithdrawal{Change: added.Change, Follows: added.Follows, Operator: added.Operator})
	}
	if withdrawn {
		return errors.New("the change had been withdrawn")
	}
	return nil
}

func (f *planFacts) seat(r *roster) {
	f.head.Roster = r.raw
	for _, m := range r.Members {
		f.records["c"+string(fourBytes(m.Id))] = encoded(&pb.PlanController{Name: m.Name, Key: m.Key})
	}
}

// renumber moves the services' numbers on to those of an epoch, as spec/view.md gives them.
func (f *planFacts) renumber(epoch uint64) {
	const run = 1 << 20
	name := uint64(binary.BigEndian.Uint32(f.head.Cluster))
	f.head.LastService = uint32(run + (name+epoch*run)%(126*run) + f.numbered) //nolint:gosec // It is below 2^27.
}

func (f *planFacts) set(key string, present bool, value []byte) {
	if delete(f.records, key); present {
		f.records[key] = value
	}
}

func (f *planFacts) edit(e *pb.PlanEdit) {
	f.head.Promise, f.head.Rules = cmp.Or(e.Promise, f.head.Promise), cmp.Or(e.Rules, f.head.Rules)
	for _, s := range e.Switches {
		was := f.enrolled[s.Name]
		f.enrolled[s.Name] = &pb.PlanSwitch{
			Name: s.Name, Region: s.Region, Role: s.Role, Position: s.Position,
			Keys: slices.Concat(was.GetKeys(), s.Key), Revoked: s.Revoke || was.GetRevoked() && len(s.Key) == 0,
		}
	}
	for _, p := range e.Policies {
		f.set("p"+p.FromRegion+"\x00"+p.ToRegion, p.ViaRole != "", encoded(p))
	}
	for _, a := range e.Access {
		f.set("a"+string(a.Key), a.Role != 0, encoded(a))
	}
	for _, s := range e.Services {
		was := new(pb.PlanService)
		_ = was.UnmarshalVT(f.records["s"+s.Name]) // It was encoded below.
		stays := len(s.Prefix) > 0 || s.Line
		moved := stays && endsOf(s) != endsOf(was)
		if was.Id == 0 || moved {
			f.head.LastService++
			f.numbered++
			f.services[s.Name] = f.head.LastService
		}
		f.set("s"+s.Name, stays, encoded(&pb.PlanService{
			Id: f.services[s.Name], Name: s.Name, Prefix: s.Prefix, Line: s.Line, Bandwidth: s.Bandwidth, Constraints: tidy(s.Constraints),
			From: s.From, FromPort: s.FromPort, FromVlan: s.FromVlan, To: s.To, ToPort: s.ToPort, ToVlan: s.ToVlan, ToMac: s.ToMac,
		}))
	}
}

// entries returns the plan's share of the tree.
func (p *plan) entries() (entries []entry) {
	add := func(key string, value []byte) {
		entries = append(entries, entry{key: append([]byte{planArea}, key...), value: value})
	}
	add("h", p.headRecord())
	for key, value := range p.facts.records {
		add(key, value)
	}
	for name, sw := range p.named {
		add("n"+name, fourBytes(sw))
		add("e"+string(fourBytes(sw)), encoded(p.facts.enrolled[name]))
	}
	for n, beside := range p.lost {
		add("z"+n.name+"\x00"+string(fourBytes(n.a))+string(fourBytes(n.b)), []byte(beside+"\x00"))
	}
	type wire struct {
		port  string
		far   port
		floor uint32
	}
	wiring := make([][]wire, len(p.switches))
	for _, l := range p.links {
		for i, at := range l.ends {
			wiring[at.sw] = append(wiring[at.sw], wire{at.name, l.ends[1-i], l.floor})
			if l.ducts != "" && at.sw < l.ends[1-i].sw {
				add("x"+string(fourBytes(at.sw))+at.name, []byte(l.ducts))
			}
			if l.capacity != 0 && at.sw < l.ends[1-i].sw {
				add("y"+string(fourBytes(at.sw))+at.name, binary.BigEndian.AppendUint64(nil, l.capacity))
			}
		}
	}
	for sw, wires := range wiring {
		slices.SortFunc(wires, func(a, b wire) int { return cmp.Compare(a.port, b.port) })
		var record []byte
		for _, w := range wires {
			record = append(record, slices.Concat(text(w.port), text(w.far.name), fourBytes(w.far.sw), fourBytes(w.floor))...)
		}
		if record != nil {
			add("w"+string(fourBytes(uint32(sw))), record)
		}
	}
	return entries
}

func (p *plan) headRecord() []byte {
	head := p.facts.head
	head.Drains = nil
	// A link's drain stands under its lower end.
	drains := map[port]map[string]*pb.PlanDrain{}
	for at, byDuct := range p.drains {
		if i, wired := p.linkAt[at]; wired {
			at = slices.MinFunc(p.links[i].ends[:], port.compare)
		}
		if drains[at] == nil {
			drains[at] = map[string]*pb.PlanDrain{}
		}
		for duct, d := range byDuct {
			drains[at][duct] = &pb.PlanDrain{Target: &pb.PlanPort{Switch: at.sw, Port: at.name, Duct: duct}, Until: d.Until, Reason: d.Reason}
		}
	}
	for _, at := range slices.SortedFunc(maps.Keys(drains), port.compare) {
		for _, duct := range slices.Sorted(maps.Keys(drains[at])) {
			head.Drains = append(head.Drains, drains[at][duct])
		}
	}
	return encoded(head)
}
