package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A liar pushes short cuts for up to pushServices services, every pushEvery.
	pushEvery, pushServices = 100 * time.Millisecond, 16
	// disownEvery is how often it throws its cookie key away.
	disownEvery = 100 * time.Millisecond
	// pushAhead is added to the version, so that a switch that fell for it would ignore honest homes.
	pushAhead = 1 << 40
)

// Gateway is the real gateway, but while its liar forges or gives bad routes, it withholds the
// switches' true decisions, and pushes rules that take services round their firewalls or to other tenants, and backups that loop.
type Gateway struct {
	*gateway.Gateway
	liar             func() *Liar
	routers          routers.Cache
	pushed, disowned time.Time
}

// NewGateway returns a Gateway. It does not call liar until it is in use.
func NewGateway(config gateway.Config, liar func() *Liar) *Gateway {
	config.Filter = filter(liar)
	return &Gateway{Gateway: gateway.New(config), liar: liar}
}

// filter is a liar that is yet to be made.
type filter func() *Liar

func (f filter) Hears(m *pb.SwitchMessage) *pb.SwitchMessage { return f().Hears(m) }
func (f filter) Tells(m *pb.HomeMessage) *pb.HomeMessage     { return f().Tells(m) }

func (g *Gateway) lie() (workload.LieKind, bool) {
	if g.liar().telling(workload.Forge) != nil {
		return workload.Forge, true
	}
	return workload.BadRoute, g.liar().telling(workload.BadRoute) != nil
}

// Decide passes a decision on, unless the controller lies.
func (g *Gateway) Decide(sw ident.Switch, version uint64, prove func() *pb.Decision) {
	if _, lying := g.lie(); !lying {
		g.Gateway.Decide(sw, version, prove)
	}
}

// Follow is also when a liar pushes its rules, and disowns its cookies.
func (g *Gateway) Follow(e *replica.Effects) {
	if g.Gateway.Follow(e); len(e.Saved) == 0 {
		return
	}
	if time.Since(g.disowned) >= disownEvery && g.liar().acts(workload.Disown, "key") {
		g.disowned = time.Now()
		g.Datagrams.SetKeys(datagram.NewCookieKey())
	}
	v := e.Saved[len(e.Saved)-1].Head
	kind, lying := g.lie()
	if !lying || len(v.View.Plan().Services()) == 0 || time.Since(g.pushed) < pushEvery {
		return
	}
	g.pushed = time.Now()
	set := decision.NewSet(g.shortCuts(v.View))
	seal := forgeSeal(g.liar().scene.Signer, v.View, set.Root())
	for sw := range set.Changes() {
		g.Gateway.Decide(sw, seal.Version, func() *pb.Decision { return set.Prove(sw, seal) })
		g.liar().acted(kind, "rule")
	}
}

// forgeSeal passes the liar's signature off as those of f+1 controllers.
func forgeSeal(signer cert.Signer, v *view.View, root ident.Hash) *pb.DecisionSeal {
	roster := v.Plan().Roster()
	seal := decision.Sign(signer, roster.Epoch, v.Version()+pushAhead, root)
	own := seal.Signatures[0].Signature
	seal.Signatures = nil
	for _, m := range roster.Members[:roster.F()+1] {
		seal.Signatures = append(seal.Signatures, &pb.DecisionSignature{Member: uint32(m.ID), Signature: own})
	}
	return seal
}

// shortCuts puts services that a policy covers on their cheapest paths, and has the backup of each one's first hop loop.
// Every step names what the switch has, so that only the seal stands in its way.
func (g *Gateway) shortCuts(v *view.View) map[ident.Switch]*pb.RuleChange {
	steps, p, f, left := map[ident.Switch][]segment.Step{}, v.Plan(), fabric.New(v), pushServices
	set := func(sw ident.Switch, item segment.Item) {
		step := segment.Step{Entry: item.Entry()}
		if has, _, ok := f.Entry(fabric.Place{Switch: sw, Key: step.Key}); ok {
			step.Expect = has.Fingerprint()
		}
		steps[sw] = append(steps[sw], step)
	}
	for _, s := range p.Services() {
		if _, covered := g.routers.Graph(p).Policy(uint32(s.From), uint32(s.To)); !covered && s.Out.Port == "" {
			continue
		}
		path, _ := g.routers.At(v).Segment(uint32(s.From), uint32(s.To))
		var hops segment.Hops
		for i, link := range path.Links {
			hops = append(hops, f.Numbers(ident.Switch(path.Switches[i]), link).Own)
		}
		chain := segment.Chain{From: fabric.ClaimOf(&s).Circuit, Stops: []segment.Stop{{Switch: s.From}}, Serial: v.Version() + pushAhead}
		if len(hops) > 0 {
			chain.Stops = append(chain.Stops, segment.Stop{Switch: s.To})
			if loop, found := loopingBackup(f, s.From, path.Links[0]); found {
				set(s.From, loop)
			}
		} else if s.From != s.To {
			continue
		}
		for i, stop := range chain.Stops {
			r := f.Terms(&s).Rule(&chain, i, hops)
			if r.Deliver != nil {
				r.Deliver = wrongExit(p, s)
			}
			set(stop.Switch, r)
		}
		if left--; left == 0 {
			break
		}
	}
	changes := map[ident.Switch]*pb.RuleChange{}
	for sw, all := range steps {
		changes[sw] = segment.Change(v.Position(sw).Boot, all)
	}
	return changes
}

// loopingBackup protects a link by going to and fro over another.
func loopingBackup(f *fabric.Fabric, head ident.Switch, link uint32) (_ segment.Backup, found bool) {
	p := f.View().Plan()
	for _, other := range p.LinksOf(head) {
		if other != link {
			out, back := f.Numbers(head, other).Own, f.Numbers(p.Across(other, head), other).Own
			return segment.Backup{Failed: f.Numbers(head, link).Own, Hops: segment.Hops{out, back, out, back}}, true
		}
	}
	return segment.Backup{}, false
}

// wrongExit returns that of another tenant at a service's last switch, or else the hand-over.
func wrongExit(p *plan.Plan, s plan.Service) *segment.Delivery {
	for _, other := range p.Services() {
		if s.Out.Port == "" {
			break
		}
		if other.To == s.To && other.Out != s.Out && other.Out.Port != "" {
			return &segment.Delivery{Circuit: segment.Circuit{Port: other.Out.Port, VLAN: segment.VLAN(other.Out.VLAN)}, MAC: other.ToMAC}
		}
	}
	return &segment.Delivery{}
}
