// Package viewtest gives tests a founded network whose switches sign real reports,
// and a view that commits them with every check that a voter makes.
package viewtest

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Floor is the cost floor of every link of a Ring.
const Floor = 10

// Ring returns switches s0, s1 and so on in a ring, with `parallel` links between
// neighbours. Port e0 of each faces port w0 of the next, e1 faces w1, and so on.
func Ring(switches, parallel int) *netfile.Network {
	net := new(netfile.Network)
	for i := range switches {
		name, next := fmt.Sprint("s", i), fmt.Sprint("s", (i+1)%switches)
		net.Switches = append(net.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Core})
		for k := range parallel {
			net.Links = append(net.Links, netfile.Link{A: name, APort: fmt.Sprint("e", k), B: next, BPort: fmt.Sprint("w", k), Cost: Floor})
		}
	}
	return net
}

// Net is a cluster's keys, its switches and its newest view.
type Net struct {
	*bootstrap.Cluster
	View *view.View
	// S[i] is switch i.
	S []*Switch
	// Blocks holds what Commit has committed, each signed by controller 1.
	Blocks []*pb.Block
	// Unsigned makes the switches sign with zeros, for benchmarks that never call Verify.
	Unsigned bool
	// Rules are those that blocks are made under. They start as the founding plan's.
	Rules evidence.Rules

	tb testing.TB
}

// New founds a cluster on a network. Its switches have not booted.
func New(tb testing.TB, network *netfile.Network) *Net {
	tb.Helper()
	cluster, err := bootstrap.New(network, bootstrap.Options{Seed: 1})
	if err != nil {
		tb.Fatal(err)
	}
	return Of(tb, cluster)
}

// Of is New for a cluster that has been founded.
func Of(tb testing.TB, cluster *bootstrap.Cluster) *Net {
	n := &Net{Cluster: cluster, View: view.Genesis(cluster.Plan), Rules: cluster.Plan.Rules(), tb: tb}
	for i, key := range cluster.Switches {
		n.S = append(n.S, &Switch{ID: ident.Switch(i), Key: key, Generation: 1, net: n, counters: map[string]uint64{}})
	}
	return n
}

// Boot commits a boot report from every switch, and returns n.
func (n *Net) Boot() *Net {
	n.tb.Helper()
	n.Commit(n.Boots()...)
	return n
}

// Boots signs a boot report for every switch.
func (n *Net) Boots() (boots []*evidence.Entry) {
	for _, s := range n.S {
		boots = append(boots, s.Boot())
	}
	return boots
}

// Connect commits an "up" for every planned link at its floor, and returns n.
func (n *Net) Connect() *Net {
	n.tb.Helper()
	n.Commit(n.Ups()...)
	return n
}

// Ups signs the reports that Connect commits.
func (n *Net) Ups() (reports []*evidence.Entry) {
	ups := make([][]*pb.Observation, len(n.S))
	for id := range uint32(n.View.Plan().NumLinks()) {
		l := n.View.Plan().Link(id)
		up, _ := Handshake(n.S[l.A], l.APort, n.S[l.B], l.BPort, l.Floor)
		ups[l.A] = append(ups[l.A], up)
	}
	for i, s := range n.S {
		reports = append(reports, s.Reports(ups[i])...)
	}
	return reports
}

// Try commits the entries as one block, a millisecond after the last, or changes nothing.
func (n *Net) Try(entries ...*evidence.Entry) error {
	ed, time := n.View.Edit(), n.View.Time()+1000
	var raw [][]byte
	if e := n.Rules.Entry(); ed.Apply(e, time) == nil {
		raw = append(raw, e.Raw)
	}
	ed.Expect(slices.Values(entries))
	for i, verdict := range n.View.Verify(entries) {
		if err := errors.Join(n.View.Screen(entries[i]), verdict); err != nil {
			return err
		}
		if err := ed.Apply(entries[i], time); err != nil {
			return err
		}
		raw = append(raw, entries[i].Raw)
	}
	next := ed.Finish(n.View.Version()+1, time)
	n.View, n.Blocks = next, append(n.Blocks, n.Propose(1, next.Root(), raw...))
	return nil
}

// Commit is Try for entries that must commit.
func (n *Net) Commit(entries ...*evidence.Entry) {
	n.tb.Helper()
	if err := n.Try(entries...); err != nil {
		n.tb.Fatal(err)
	}
}

// Propose returns a member's signed block on top of the view. It checks nothing.
func (n *Net) Propose(m ident.Member, root ident.Hash, entries ...[]byte) *pb.Block {
	standing := n.View.Standing(m)
	h := cert.Header{
		Epoch: n.View.Plan().Roster().Epoch, Term: uint64(m), Height: n.View.Version() + 1, Time: n.View.Time() + 1000,
		Proposer: m, Incarnation: standing.Incarnation,
		ParentRoot: n.View.Root(), Entries: cert.ListHash(cert.EntryIDs(entries)), Root: root,
	}
	return &pb.Block{Header: h.Bytes(), Signature: n.Signer(m).SignHeader(h.Bytes()), Entries: entries}
}

// Entry parses an entry that must be well-formed.
func (n *Net) Entry(raw []byte) *evidence.Entry {
	e, err := evidence.Parse(raw)
	if err != nil {
		n.tb.Fatal(err)
	}
	return e
}

// Change returns the operators' signed change of the present plan.
func (n *Net) Change(edit *pb.PlanEdit) *evidence.Entry {
	n.tb.Helper()
	change, err := n.Sign(n.View.Plan(), edit)
	if err != nil {
		n.tb.Fatal(err)
	}
	return n.Entry(change.Entry())
}

// Rekey commits a new key for a switch, which then has to boot.
func (n *Net) Rekey(s *Switch) {
	n.tb.Helper()
	s.Generation++
	s.Key = keys.FromSeed[keys.Switch](ident.Sum([]byte(s.Key.Secret())))
	edit := plan.WireSwitch(n.View.Plan().Switch(s.ID).Row())
	edit.Key = s.Key.Public().Bytes()
	n.Commit(n.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{edit}}))
}

// Revoke commits the revocation of a switch.
func (n *Net) Revoke(s *Switch) {
	n.tb.Helper()
	edit := plan.WireSwitch(n.View.Plan().Switch(s.ID).Row())
	edit.Revoke = true
	n.Commit(n.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{edit}}))
}

// Switch signs as one switch. A copy of one is a stolen key.
type Switch struct {
	ID         ident.Switch
	Key        keys.Private[keys.Switch]
	Generation uint32
	// At is the place of the newest report signed.
	At evidence.Position

	net      *Net
	counters map[string]uint64
}

// Boot signs the first report of the next boot.
func (s *Switch) Boot() *evidence.Entry {
	s.At, s.counters = evidence.Position{Boot: s.At.Boot + 1}, map[string]uint64{}
	nonce := ident.Sum(fmt.Append(nil, s.ID, s.At))
	return s.sign(&pb.Report{Nonce: nonce[:evidence.NonceSize]})
}

// Report signs the next report.
func (s *Switch) Report(observations ...*pb.Observation) *evidence.Entry {
	s.At.Seq++
	return s.sign(&pb.Report{Observations: observations})
}

// Reports signs any number of observations, in as many reports as it takes.
func (s *Switch) Reports(observations []*pb.Observation) (reports []*evidence.Entry) {
	for some := range slices.Chunk(observations, evidence.MaxLinkUps) {
		reports = append(reports, s.Report(some...))
	}
	return reports
}

func (s *Switch) sign(r *pb.Report) *evidence.Entry {
	r.Switch, r.Generation, r.Boot, r.Seq = uint32(s.ID), s.Generation, s.At.Boot, s.At.Seq
	if s.net.Unsigned {
		body, _ := r.MarshalVT() // It never fails.
		return s.net.Entry(evidence.Wrap(evidence.KindReport, make([]byte, keys.SignatureSize), body))
	}
	return s.net.Entry(evidence.SignReport(s.net.Plan.Cluster(), s.Key, r))
}

func (s *Switch) next(port string) *pb.End {
	s.counters[port]++
	return &pb.End{Switch: uint32(s.ID), Port: port, Generation: s.Generation, Boot: s.At.Boot, N: s.counters[port]}
}

// Down returns the switch's next statement about a port: that it is down.
func (s *Switch) Down(port string) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: port, N: s.next(port).N}}}
}

// Handshake has two ports agree on a link, and returns the "up" as each would report it.
func Handshake(a *Switch, aPort string, b *Switch, bPort string, cost uint32) (byA, byB *pb.Observation) {
	statement := &pb.LinkStatement{Low: a.next(aPort), High: b.next(bPort), Cost: cost}
	if a.ID > b.ID {
		statement.Low, statement.High = statement.High, statement.Low
	}
	raw, _ := statement.MarshalVT() // It never fails.
	countersigned := func(by *Switch) *pb.Observation {
		up := &pb.LinkUp{Statement: raw, Countersignature: make([]byte, keys.SignatureSize)}
		if !by.net.Unsigned {
			up.Countersignature = evidence.Countersign(by.net.Plan.Cluster(), by.Key, raw)
		}
		return &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: up}}
	}
	return countersigned(b), countersigned(a)
}

// Flow returns a flow that sends the n-th of many prefixes to a port.
func Flow(n uint32, port string) *pb.Flow {
	n *= 2654435761 // Spread them, as real prefixes are.
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(n >> 16), byte(n >> 8), byte(n), 0}), 24)
	return &pb.Flow{
		Priority: 100, Match: &pb.Match{Prefix: evidence.PrefixBytes(prefix)},
		Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: port}}},
	}
}

// Set returns the observation that a switch has a flow.
func Set(f *pb.Flow) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_FlowSet{FlowSet: f}}
}

// Delete returns the observation that a flow is gone.
func Delete(f *pb.Flow) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_FlowDelete{FlowDelete: f}}
}

// Clear returns the observation that a switch has no flows.
func Clear() *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_FlowsClear{FlowsClear: &pb.FlowsClear{}}}
}
