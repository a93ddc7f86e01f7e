package standin

import (
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Sample returns a network in which routes from the west to the east must
// pass a firewall that hangs off the hub:
//
//	w ==1,2== hub --1-- e --1-- far
//	           |3
//	           fw
func Sample() *netfile.Network {
	return &netfile.Network{
		Switches: []netfile.Switch{
			{Name: "w", Region: "west", Role: netfile.Edge, Position: &netfile.Position{Lat: 52.4, Lon: 4.9}},
			{Name: "hub", Region: "west", Role: netfile.Core},
			{Name: "fw", Region: "west", Role: netfile.Firewall},
			{Name: "e", Region: "east", Role: netfile.Edge},
			{Name: "far", Region: "east", Role: netfile.Edge},
		},
		Links: []netfile.Link{
			{A: "w", APort: "1", B: "hub", BPort: "1", Cost: 1},
			{A: "w", APort: "2", B: "hub", BPort: "2", Cost: 2},
			{A: "hub", APort: "3", B: "fw", BPort: "1", Cost: 3},
			{A: "hub", APort: "4", B: "e", BPort: "1", Cost: 1},
			{A: "e", APort: "xe-0/0/1 <a&b>", B: "far", BPort: "=1+1", Cost: 1},
		},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
	}
}

func (c *Cluster) named(name string) *viewtest.Switch {
	id, ok := c.Plan.Named(name)
	if !ok {
		c.tb.Fatalf("no switch is named %q", name)
	}
	return c.net.S[id]
}

func (c *Cluster) certify(entries []*evidence.Entry) {
	raw := make([][]byte, len(entries))
	for i, e := range entries {
		raw[i] = e.Raw
	}
	c.Certify(raw...)
}

// report certifies observations as a switch's next reports.
func (c *Cluster) report(s *viewtest.Switch, observations ...*pb.Observation) {
	s.At = c.Head.View.Position(s.ID)
	c.certify(s.Reports(observations))
}

// LinkUp certifies a link, planned or not.
func (c *Cluster) LinkUp(a, aPort, b, bPort string, cost uint32) {
	up, _ := viewtest.Handshake(c.named(a), aPort, c.named(b), bPort, cost)
	c.report(c.named(a), up)
}

// Contest certifies that a switch's key has two holders.
func (c *Cluster) Contest(sw string) {
	s := c.named(sw)
	c.Certify(evidence.SignContest(c.Plan.Cluster(), s.Key, s.ID, s.Generation))
}

// PortDown certifies that a port is down.
func (c *Cluster) PortDown(sw, port string) { c.report(c.named(sw), c.named(sw).Down(port)) }

// UnseenPortDown commits a port's failure, and gives the version to no server.
func (c *Cluster) UnseenPortDown(sw, port string) chain.Step {
	s := c.named(sw)
	s.At = c.Head.View.Position(s.ID)
	return c.Commit(s.Report(s.Down(port)).Raw)
}

// AddFlows certifies n flows, for 10.0.0.0/32 and the addresses after it, out of port 1.
func (c *Cluster) AddFlows(sw string, n int) {
	var observations []*pb.Observation
	for address := netip.MustParseAddr("10.0.0.0"); len(observations) < n; address = address.Next() {
		observations = append(observations, viewtest.Set(&pb.Flow{
			Priority: 100, Match: &pb.Match{Prefix: evidence.PrefixBytes(netip.PrefixFrom(address, 32))},
			Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "1"}}},
		}))
	}
	c.report(c.named(sw), observations...)
}

// Heartbeat certifies a heartbeat from a switch.
func (c *Cluster) Heartbeat(sw string) { c.report(c.named(sw), viewtest.Heartbeat()) }

// Change certifies a change of the plan.
func (c *Cluster) Change(edit *pb.PlanEdit) {
	change, err := c.Sign(c.Head.View.Plan(), edit)
	must.Pass(c.tb, err)
	c.Certify(change.Entry())
}

// Convict certifies a proof that a controller voted twice.
func (c *Cluster) Convict(m ident.Member) { c.Certify(c.DoubleVote(m)) }
