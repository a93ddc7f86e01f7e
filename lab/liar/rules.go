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
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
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
// switches' true decisions, and pushes rules that take services round their firewalls or to other tenants, and bypasses that loop.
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
	if g.Gateway.Follow(e); len(e.Backed) == 0 {
		return
	}
	if time.Since(g.disowned) >= disownEvery && g.liar().acts(workload.Disown, "key") {
		g.disowned = time.Now()
		g.Datagrams.SetKeys(datagram.NewCookieKey())
	}
	v := e.Backed[len(e.Backed)-1].Head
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

// shortCuts puts services that a policy covers on their cheapest paths, and has the bypass of each one's first link loop.
func (g *Gateway) shortCuts(v *view.View) map[ident.Switch]*pb.RuleChange {
	changes, p, left := map[ident.Switch]*pb.RuleChange{}, v.Plan(), pushServices
	set := func(sw ident.Switch, f *pb.Flow) {
		if changes[sw] == nil {
			changes[sw] = &pb.RuleChange{Boot: v.Position(sw).Boot}
		}
		changes[sw].Set = append(changes[sw].Set, f)
	}
	for _, s := range p.Services() {
		if _, covered := g.routers.Graph(p).Policy(uint32(s.From), uint32(s.To)); !covered && s.Out.Port == "" {
			continue
		}
		path, _ := g.routers.At(v).Segment(uint32(s.From), uint32(s.To))
		for i, r := range rulesAlong(p, s, path) {
			set(ident.Switch(path.Switches[i]), r.Flow())
		}
		if len(path.Links) > 0 {
			loopBypass(p, s.From, path.Links[0], set)
		}
		if left--; left == 0 {
			break
		}
	}
	return changes
}

// loopBypass protects a link by a tunnel that goes to and fro over another.
func loopBypass(p *plan.Plan, head ident.Switch, link uint32, set func(ident.Switch, *pb.Flow)) {
	for _, other := range p.LinksOf(head) {
		if via := p.Link(other).From(head); other != link {
			set(head, rule.Protection{Port: p.Link(link).From(head).Port, Via: via.Port, Ring: rule.MaxRing, Hops: rule.MaxHops}.Flow())
			set(head, rule.Transit{Ring: rule.MaxRing, Port: via.Port, Head: head}.Flow())
			set(via.Peer, rule.Transit{Ring: rule.MaxRing, Port: via.PeerPort, Head: head}.Flow())
			return
		}
	}
}

// wrongExit returns that of another tenant at a service's last switch, or else table 1.
func wrongExit(p *plan.Plan, s plan.Service) rule.Exit {
	for _, other := range p.Services() {
		if s.Out.Port == "" {
			break
		}
		if other.To == s.To && other.Out != s.Out && other.Out.Port != "" {
			return rule.Exit{Attachment: rule.Attachment(other.Out), MAC: other.ToMAC}
		}
	}
	return rule.Exit{}
}

func rulesAlong(p *plan.Plan, s plan.Service, path route.Route) (rules []rule.Rule) {
	match := rule.Match{Prefix: s.Prefix, From: rule.Attachment(s.In)}
	for i, sw := range path.Switches {
		action := wrongExit(p, s).Action()
		if i < len(path.Links) {
			next := rule.NewLabel(s.ID, s.Prefix.Addr().Is6(), rule.Cleared, uint32(len(path.Links)-i), 0)
			action = rule.Action{Port: p.Link(path.Links[i]).From(ident.Switch(sw)).Port, Next: next}
		}
		rules, match = append(rules, rule.Rule{Service: s.ID, Match: match, Action: action}), rule.Match{Label: action.Next}
	}
	return rules
}
