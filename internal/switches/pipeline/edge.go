package pipeline

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	vlanBits = 12
	// These are the Ethernet types of tags, and of labels.
	dot1Q, dot1AD, mpls, multicastMPLS = 0x8100, 0x88a8, 0x8847, 0x8848
)

var anyTag = openflow.TaggedWithin(0, 0)

// namedVLANs returns disjoint conditions, one of which any tag meets but one of VLAN 0.
func namedVLANs() (conditions []openflow.Field) {
	for s := range (span{}).less([]span{spanOf(0, vlanBits)}) {
		conditions = append(conditions, openflow.TaggedWithin(uint16(s.value(vlanBits)), s.length))
	}
	return conditions
}

// MixedPorts returns the names of the ports that have both untagged traffic and VLANs. A switch of 802.1Q before such a port takes a
// frame with a tag of 802.1ad for an untagged one, and Open vSwitch takes it for one of that VLAN's.
func MixedPorts(rules []segment.Rule, ports map[string]Port) map[string]bool {
	untagged, tagged, mixed := map[string]bool{}, map[string]bool{}, map[string]bool{}
	use := func(c segment.Circuit) {
		if c.VLAN == segment.Untagged {
			untagged[c.Port] = true
		} else if isTag(c.VLAN) {
			tagged[c.Port] = true
		}
	}
	for name, p := range ports {
		for _, vlan := range p.Shared {
			use(segment.Circuit{Port: name, VLAN: vlan})
		}
	}
	for i := range rules {
		if r := &rules[i]; r.Ingress != nil {
			use(*r.Ingress)
		}
		if r := &rules[i]; r.Deliver != nil {
			use(r.Deliver.Circuit)
		}
	}
	for name := range untagged {
		if tagged[name] {
			mixed[name] = true
		}
	}
	return mixed
}

// Dot1ADMark is what the driver has Linux add to the mark of a frame whose outer tag is one of 802.1ad, before the kernel's datapath takes
// it from a tenant's port. That datapath's cache takes one type of inner tag for the other, so a spare tag tells nothing there.
const Dot1ADMark = 1 << dot1ADBit

const dot1ADBit = 30

var markedDot1AD = openflow.MarkBits.Run(dot1ADBit, 1)

// checksTags reports whether a port's tagged frames go by [Dot1Q].
func (c *Compiler) checksTags(port string) bool { return c.sw.Mixed[port] && c.sw.tellsTags() }

// tenantFlows are admitFlows for an adopted port. [Dot1ADMark] goes no further, since a tunnel's routes or the operator's flows might go by it.
func (c *Compiler) tenantFlows(name string) []openflow.Flow {
	p := c.sw.Ports[name]
	if c.sw.Kernel && c.sw.Mixed[name] {
		return p.admitFlows(false, markedDot1AD.Is(0))
	}
	flows := p.admitFlows(c.checksTags(name))
	for i := 0; c.sw.Kernel && i < len(flows); i++ {
		flows[i].Actions = slices.Insert(flows[i].Actions, 0, markedDot1AD.Load(0))
	}
	return flows
}

// admitFlows hand each of the port's frames that meets some conditions to the tenants, or to the twin.
func (p Port) admitFlows(mixed bool, conditions ...openflow.Field) (flows []openflow.Flow) {
	here, toClaim := append(match{from(p.Number)}, conditions...), openflow.ToGroup(hashGroup)
	if len(p.Shared) == 0 && !mixed {
		return []openflow.Flow{Admit.permit(here, toClaim)}
	}
	if !slices.Contains(p.Shared, segment.Untagged) {
		flows = append(flows, Admit.permit(here.With(openflow.InVLAN(0)), toClaim))
	} else if p.Twin != 0 {
		flows = append(flows, Admit.permit(here.With(openflow.InVLAN(0)), leave(p.Twin)...), Admit.permit(match{from(p.Twin), openflow.InVLAN(0)}, p.MTU.leave(p.Number, false)...))
	}
	stage, tagged := Admit, here
	var beforeTwin actions
	if mixed {
		// No match shows a tag's type. But the bridge reads only one tag, so behind a spare one it is the frame's type.
		flows = append(flows, Admit.permit(here.With(anyTag),
			openflow.TagBits.MoveTo(shown), openflow.PushTag(), shown.MoveTo(openflow.TagBits),
			openflow.EthTypeBits.MoveTo(ethType), progress.Load(forDot1Q), Reread.next()))
		stage, tagged = Dot1Q, match{from(p.Number), ofType(dot1Q)}
		beforeTwin = slices.Concat(actions{openflow.PopVLAN()}, openflow.Reparse(), actions{openflow.EthTypeBits.MoveTo(ethType)})
	}
	var tags []span
	for _, vlan := range slices.Compact(slices.Sorted(slices.Values(p.Shared))) {
		if !isTag(vlan) {
			continue
		}
		tags = append(tags, spanOf(uint64(vlan), vlanBits))
		if in := openflow.InVLAN(uint16(vlan)); p.Twin != 0 {
			flows = append(flows, stage.permit(tagged.With(in), slices.Concat(beforeTwin, leave(p.Twin))...), Admit.permit(match{from(p.Twin), in}, p.MTU.leave(p.Number, true)...))
		}
	}
	for s := range (span{}).less(tags) {
		in := tagged.With(openflow.TaggedWithin(uint16(s.value(vlanBits)), s.length))
		if !mixed {
			flows = append(flows, Admit.permit(in, toClaim))
			continue
		}
		// A packet has only so many passes, and its first hash is one.
		flows = append(flows, Dot1Q.permit(in.With(progress.Is(forDot1Q)), openflow.PopVLAN(), toClaim),
			Dot1Q.permit(in.With(progress.Is(hashed)), slices.Concat(actions{openflow.PopVLAN()}, openflow.Reparse(), actions{toClaim})...))
	}
	return flows
}

// These are the values of progress in [Reread] and [Dot1Q]. The last is for a frame that has taken rereadGroup.
const forWaypoint, forDot1Q, hashed = 0, 1, 2

// rereadGroup stands in for [openflow.Reparse] where a frame has labels. The datapath reads a frame anew after its first hash.
const rereadGroup = hashGroup + 1

func rereading() openflow.Group {
	return openflow.Select(rereadGroup, openflow.Bucket{Actions: actions{progress.Load(hashed), Dot1Q.next()}})
}

func rereadFlows() (flows []openflow.Flow) {
	add := func(purpose uint64, types []openflow.Field, do ...openflow.Action) {
		for _, kind := range types {
			flows = append(flows, Reread.permit(match{progress.Is(purpose), kind}, do...))
		}
	}
	add(forWaypoint, match{ethType.Is(dot1Q), ethType.Is(dot1AD)}, append(openflow.Reparse(), Start.next())...)
	add(forWaypoint, allBut(ethType, dot1Q, dot1AD), Start.next())
	add(forDot1Q, match{ethType.Is(mpls), ethType.Is(multicastMPLS)}, openflow.ToGroup(rereadGroup))
	add(forDot1Q, allBut(ethType, mpls, multicastMPLS), append(openflow.Reparse(), Dot1Q.next())...)
	return flows
}
