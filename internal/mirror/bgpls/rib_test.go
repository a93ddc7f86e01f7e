package bgpls

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var settings = config.BGPPeer{RouterID: netip.MustParseAddr("192.0.2.1"), LocalAS: 65000, PeerAS: 65000, ProtocolID: 2, StaleAfter: 5 * time.Second}

// way is one direction of a link.
type way struct {
	from, to       ident.Switch
	port, peerPort uint32
}

// learned is a peer's topology.
type learned struct {
	names   map[ident.Switch]string
	metrics map[way]uint32
	risks   map[way][]uint32
}

func newLearned() *learned {
	return &learned{map[ident.Switch]string{}, map[way]uint32{}, map[way][]uint32{}}
}

func switchOf(descriptor bgp.LsTLVInterface) ident.Switch {
	return ident.Switch(binary.BigEndian.Uint32(descriptor.(*bgp.LsTLVNodeDescriptor).SubTLVs[1].(*bgp.LsTLVIgpRouterID).RouterID[2:]))
}

// take applies an update, and reports whether that withdraws a link.
func (l *learned) take(u *bgp.BGPUpdate) bool {
	var routes []bgp.PathNLRI
	var state *bgp.LsAttribute
	for _, attribute := range u.PathAttributes {
		switch a := attribute.(type) {
		case *bgp.PathAttributeMpReachNLRI:
			routes = a.Value
		case *bgp.PathAttributeMpUnreachNLRI:
			routes = a.Value
		case *bgp.PathAttributeLs:
			state = a.Extract()
		}
	}
	switch n := routes[0].NLRI.(*bgp.LsAddrPrefix).NLRI.(type) {
	case *bgp.LsNodeNLRI:
		if delete(l.names, switchOf(n.LocalNodeDesc)); state != nil {
			l.names[switchOf(n.LocalNodeDesc)] = *state.Node.Name
		}
	case *bgp.LsLinkNLRI:
		ids := n.LinkDesc[0].(*bgp.LsTLVLinkID)
		w := way{switchOf(n.LocalNodeDesc), switchOf(n.RemoteNodeDesc), ids.Local, ids.Remote}
		delete(l.metrics, w)
		delete(l.risks, w)
		if state == nil {
			return true
		}
		if l.metrics[w] = *state.Link.IGPMetric; state.Link.Srlgs != nil {
			l.risks[w] = *state.Link.Srlgs
		}
	}
	return false
}

// hear takes up to so many changes off a backlog.
func (l *learned) hear(t testing.TB, r *rib, changes int) {
	e := encoder{BGPPeer: settings, nextHop: settings.RouterID}
	for range min(changes, r.backlog()) {
		r.tell(&e)
	}
	must.Pass(t, e.err)
	messages := bufio.NewScanner(bytes.NewReader(e.out))
	for messages.Split(splitMessages); messages.Scan(); {
		l.take(must.Get(bgp.ParseBGPMessage(messages.Bytes())).Body.(*bgp.BGPUpdate))
	}
}

func splitMessages(data []byte, _ bool) (int, []byte, error) {
	if len(data) >= bgp.BGP_HEADER_LENGTH {
		if n := int(binary.BigEndian.Uint16(data[16:])); n <= len(data) {
			return n, data[:n], nil
		}
	}
	return 0, nil, nil
}

func wayOf(v *view.View, id uint32) way {
	l := v.Plan().Link(id)
	return way{l.A, l.B, number(l.APort), number(l.BPort)}
}

// check compares the peer's topology with a view's.
func (l *learned) check(t testing.TB, v *view.View) {
	t.Helper()
	p, want := v.Plan(), newLearned()
	for id := range ident.Switch(p.NumSwitches()) {
		if !p.Switch(id).Revoked {
			want.names[id] = p.Switch(id).Name
		}
	}
	for id := range uint32(p.NumLinks()) {
		if state := v.Link(id); state.Status() == fact.Usable {
			w, metric := wayOf(v, id), state.Cost()
			if v.Absent(w.from) && v.Absent(w.to) {
				metric = lastResort
			}
			want.metrics[w], want.metrics[way{w.to, w.from, w.peerPort, w.port}] = metric, metric
		}
	}
	if !maps.Equal(l.names, want.names) || !maps.Equal(l.metrics, want.metrics) {
		t.Fatalf("the peer has %.2000s\nwant %.2000s", fmt.Sprint(l), fmt.Sprint(want))
	}
}

// checkRisks fails if links share a risk in the plan and none at the peer, or the reverse unless they are parallel.
func (l *learned) checkRisks(t testing.TB, v *view.View) {
	t.Helper()
	for i := range uint32(v.Plan().NumLinks()) {
		for j := range i {
			a, b, aRisk, bRisk := wayOf(v, i), wayOf(v, j), v.Plan().Risk(i), v.Plan().Risk(j)
			shared := slices.ContainsFunc(l.risks[a], func(group uint32) bool { return slices.Contains(l.risks[b], group) })
			if l.metrics[a] != 0 && l.metrics[b] != 0 && shared != aRisk.Shares(&bRisk) && (!shared || a.from != b.from || a.to != b.to) {
				t.Fatalf("%v has the groups %v, and %v has %v", aRisk, l.risks[a], bRisk, l.risks[b])
			}
		}
	}
}

// setLink commits a planned link as up at a cost, or for 0 as down.
func setLink(n *viewtest.Net, id, cost uint32) {
	l := n.View.Plan().Link(id)
	said := n.S[l.A].Down(l.APort)
	if cost != 0 {
		said, _ = viewtest.Handshake(n.S[l.A], l.APort, n.S[l.B], l.BPort, cost)
	}
	n.Commit(n.S[l.A].Report(said))
}

func TestAPeerEndsWithTheViewHoweverSlowlyItReads(t *testing.T) {
	for seed := range uint64(20) {
		random, n := rand.New(rand.NewPCG(seed, 0)), viewtest.New(t, viewtest.Ring(6, 3)).Boot().Connect()
		told, peer := new(rib), newLearned()
		for step := range 150 {
			id := random.Uint32N(uint32(n.View.Plan().NumLinks()))
			l := n.View.Plan().Link(id)
			switch choice := random.IntN(40); {
			case n.View.Plan().Switch(l.A).Revoked:
				n.Rekey(n.S[l.A])
				n.Commit(n.S[l.A].Boot())
			case n.View.Plan().Switch(l.B).Revoked:
			case choice == 0:
				n.Revoke(n.S[l.A])
			case choice < 10:
				wire := &pb.PlanLink{A: uint32(l.A), APort: l.APort, B: uint32(l.B), BPort: l.BPort, Floor: l.Floor, Ducts: []string{"", "7", "north", "7;south"}[choice%4]}
				if choice < 3 {
					wire.APort = fmt.Sprint("a", step)
				}
				n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: wire.A, Port: l.APort}}, Wire: []*pb.PlanLink{wire}}))
			default:
				setLink(n, id, random.Uint32N(4)*viewtest.Floor)
			}
			told.aim(n.View.Plan(), n.View.Costs())
			if peer.hear(t, told, random.IntN(3)); told.backlog() == 0 {
				peer.check(t, n.View)
				peer.checkRisks(t, n.View)
			}
		}
		peer.hear(t, told, told.backlog())
		peer.check(t, n.View)
	}
}

func TestAWithdrawalOvertakesABacklogThatStaysBounded(t *testing.T) {
	const links = 20
	n, told, peer := viewtest.New(t, viewtest.Ring(links, 1)).Boot().Connect(), new(rib), newLearned()
	told.aim(n.View.Plan(), n.View.Costs())
	peer.hear(t, told, told.backlog())
	for change := range uint32(10 * links) {
		setLink(n, change%links, viewtest.Floor+1+change)
		told.aim(n.View.Plan(), n.View.Costs())
	}
	if told.backlog() != links {
		t.Errorf("%d changes of %d links wait", told.backlog(), links)
	}
	setLink(n, links-1, 0)
	told.aim(n.View.Plan(), n.View.Costs())
	if peer.hear(t, told, 1); peer.metrics[wayOf(n.View, links-1)] != 0 {
		t.Error("the withdrawal was not the first to go")
	}
}

func TestAnUnvouchedLinkIsALastResort(t *testing.T) {
	n, told, peer := viewtest.New(t, viewtest.Ring(3, 1)).Boot().Connect(), new(rib), newLearned()
	table := n.View.Costs().Edit()
	table.SetUnvouched(1, true)
	told.aim(n.View.Plan(), table.Table())
	if peer.hear(t, told, told.backlog()); peer.metrics[wayOf(n.View, 1)] != lastResort || peer.metrics[wayOf(n.View, 0)] != viewtest.Floor {
		t.Errorf("the metrics are %v", peer.metrics)
	}
}

func TestALinkGoesWithAllItsRisksOrNotAtAll(t *testing.T) {
	network := viewtest.Ring(3, 1)
	var ducts []string
	for i := range maxDucts + 1 {
		ducts = append(ducts, fmt.Sprint(i+1))
	}
	network.Links[0].APort = strings.Repeat("p", netfile.MaxName)
	network.Links[0].Ducts = must.Get(netfile.ParseDucts(strings.Join(ducts[1:], ";")))
	network.Links[1].Ducts = must.Get(netfile.ParseDucts(strings.Join(ducts, ";")))
	n, told, peer := viewtest.New(t, network).Boot().Connect(), new(rib), newLearned()
	told.aim(n.View.Plan(), n.View.Costs())
	if peer.hear(t, told, told.backlog()); len(peer.metrics) != 4 || len(peer.risks[wayOf(n.View, 0)]) != maxDucts {
		t.Errorf("the metrics are %v", peer.metrics)
	}
}
