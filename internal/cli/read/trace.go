package read

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type traceReport struct {
	tag
	Service string      `json:"service"`
	Ways    []wayReport `json:"ways"`
	// Protections is filled in on request.
	Protections []standbyReport `json:"protections,omitempty"`
	caveats
}

// standbyReport has no ways if the port has no protection.
type standbyReport struct {
	Switch string      `json:"switch"`
	Port   string      `json:"port"`
	Ways   []wayReport `json:"ways"`
}

type wayReport struct {
	Fate  trace.Fate   `json:"fate"`
	Fault trace.Fault  `json:"fault"`
	Path  []string     `json:"path"`
	Steps []stepReport `json:"steps"`
	// OutPort is that of a packet that is delivered.
	OutPort string `json:"out_port,omitempty"`
}

type stepReport struct {
	Switch string `json:"switch"`
	InPort string `json:"in_port"`
	// Bridge is empty for the operator's.
	Bridge string `json:"bridge,omitempty"`
	// Flow is nil if none matched. In Cairn's bridge it only says what was done.
	Flow *message[*client.Flow] `json:"flow"`
}

func (a app) trace() *cobra.Command {
	var packet trace.Packet
	cmd := &cobra.Command{
		Use:   "trace SWITCH ADDRESS | trace SERVICE",
		Short: "Follow a packet through the certified flows",
		Long: "Trace follows a packet for ADDRESS from SWITCH, or a packet of SERVICE, through the rules, filters and flows that\n" +
			"the switches have reported, whoever installed them. Where a flow has further conditions, it shows both ways.\n" +
			"Of an Ethernet line it follows an ARP frame from each end.",
		Example: "  cairnctl trace ams-e1 10.2.0.7\n  cairnctl trace payments",
		Args:    cobra.RangeArgs(1, 2),
	}
	cmd.Flags().StringVar(&packet.Port, "in-port", "", "the `PORT` on which the packet comes in")
	cmd.Flags().Uint16Var(&packet.Tag.VLAN, "vlan", 0, "the VLAN that it is tagged with there, or 0 for none")
	cmd.Flags().Uint64Var(&packet.Label, "label", 0, "the MPLS label that the packet bears")
	cuts := cmd.Flags().StringArray("cut", nil, "suppose that the link at `SWITCH,PORT` has just failed; may be repeated")
	protection := cmd.Flags().Bool("protection", false, "also follow the backup path of each link that a service's packet crosses")
	return a.reading(cmd, func(c call) (report, error) {
		p, asOf, err := c.holdPlan()
		if err != nil {
			return nil, err
		}
		written, err := c.written(p)
		if err != nil {
			return nil, err
		}
		judge := trace.NewJudge(p, written...)
		if _, live := judge.Named(c.args[0]); !live && len(c.args) == 1 {
			if s, _, err := c.ServiceStatus(c.ctx, c.args[0], c.options...); err == nil {
				return nil, fmt.Errorf("the service %s has no packets to follow: %s", c.args[0], s.Why)
			}
		}
		packet.Tag.Known = cmd.Flags().Changed("vlan")
		packets, err := complete(packet, p, judge, c.args)
		if err != nil {
			return nil, lookup.Tagged(err, asOf.Version, asOf.Stale, asOf.Age)
		}
		network := newLazyNetwork(c)
		for _, cut := range *cuts {
			end, err := plannedEnd(p, cut)
			if err != nil {
				return nil, lookup.Tagged(err, asOf.Version, asOf.Stale, asOf.Age)
			}
			network.Cut(end)
		}
		r := traceReport{tag: tagOf(asOf)}
		for _, packet := range packets {
			ways := trace.Follow(network.Snapshot, packet)
			service, _ := judge.ServiceOn(packet, ways[0])
			r.Service = cmp.Or(r.Service, service.Name)
			for _, w := range ways {
				r.Ways = append(r.Ways, describeWay(w, judge.FaultFrom(network.Snapshot, packet, w)))
				if *protection {
					r.addStandbys(trace.Standbys(network.Snapshot, w))
				}
			}
		}
		if network.err != nil {
			return nil, network.err
		}
		r.note(asOf.Time, network.switches, network.links)
		r.noteUnseen(p, network.switches, network.Snapshot)
		return r, nil
	})
}

func plannedEnd(p *plan.Plan, text string) (end trace.End, err error) {
	end.Switch, end.Port, _ = strings.Cut(text, ",")
	sw, named := p.Named(end.Switch)
	if _, planned := p.LinkAt(sw, end.Port); !named || !planned {
		return end, fmt.Errorf("--cut takes the SWITCH,PORT of a planned link, not %.140q", text)
	}
	return end, nil
}

// addStandbys passes over those that an earlier way had too.
func (r *traceReport) addStandbys(standbys []trace.Standby) {
	for _, s := range standbys {
		if slices.ContainsFunc(r.Protections, func(x standbyReport) bool { return x.Switch == s.Switch && x.Port == s.Port }) {
			continue
		}
		ways := []wayReport{}
		for _, w := range s.Ways {
			ways = append(ways, describeWay(w, ""))
		}
		r.Protections = append(r.Protections, standbyReport{s.Switch, s.Port, ways})
	}
}

// holdPlan reads the plan, and makes the call's later reads be of the same version.
func (c *call) holdPlan() (*plan.Plan, client.AsOf, error) {
	asOf, err := c.Hold(c.ctx, c.options...)
	if err != nil {
		return nil, asOf, err
	}
	c.options = append(slices.Clip(c.options), client.At(asOf.Version))
	p, _, err := change.Reader{Client: c.Client}.Plan(c.ctx, c.options...)
	return p, asOf, err
}

// written returns the applications' services, each named APPLICATION/NAME.
func (c *call) written(p *plan.Plan) ([]plan.Service, error) {
	return change.Reader{Client: c.Client}.Written(c.ctx, p, c.options...)
}

// complete adds what the arguments say to what the flags have said of a packet. A line has one for each direction.
func complete(packet trace.Packet, p *plan.Plan, judge *trace.Judge, args []string) (packets []trace.Packet, err error) {
	if packet.Tag.VLAN > plan.MaxVLAN {
		return nil, fmt.Errorf("a VLAN is from 1 to %d, not %d", plan.MaxVLAN, packet.Tag.VLAN)
	}
	if len(args) == 1 {
		s, ok := judge.Named(args[0])
		if !ok {
			return nil, fmt.Errorf("there is no service %q; for a switch, give an address too", args[0])
		}
		for _, way := range s.Directions() {
			own, ok := judge.Packet(way)
			if !ok {
				return nil, fmt.Errorf("the service %q carries nothing, since others with longer prefixes take all its addresses", s.Name)
			}
			if !way.Back {
				own.Port, own.Tag, own.Label = cmp.Or(packet.Port, own.Port), cmp.Or(packet.Tag, own.Tag), packet.Label
			}
			packets = append(packets, own)
		}
		return packets, nil
	}
	if _, ok := p.Named(args[0]); !ok {
		return nil, fmt.Errorf("there is no switch %q", args[0])
	}
	if packet.Dst, err = netip.ParseAddr(args[1]); err != nil {
		return nil, fmt.Errorf("%q is not an IPv4 or IPv6 address", args[1])
	}
	packet.Switch = args[0]
	untagged := packet
	untagged.Tag.Known = true
	if s, _ := judge.Service(untagged); s.In.Port != "" {
		packet = untagged
	}
	return []trace.Packet{packet}, nil
}

// lazyNetwork reads a switch when a packet first comes to it. It keeps the first error.
type lazyNetwork struct {
	*trace.Snapshot
	call call
	err  error
	// These are the switches that were read, and their links.
	switches []*client.Switch
	links    []*pb.LinkInfo
	// state has the links of the first so many.
	state  client.State
	stated int
	// asOf is of the last read.
	asOf client.AsOf
}

func newLazyNetwork(c call) *lazyNetwork {
	n := &lazyNetwork{Snapshot: trace.NewSnapshot(), call: c}
	n.Read, n.View = n.read, n.view
	return n
}

func (n *lazyNetwork) read(sw string) {
	if c := n.call; n.err == nil {
		info, asOf, err := c.Switch(c.ctx, sw, c.options...)
		n.asOf = asOf
		for _, l := range info.GetLinks() {
			n.AddLink(l)
		}
		n.switches, n.links = append(n.switches, info), append(n.links, info.GetLinks()...)
		n.err = cmp.Or(err, c.readFlows(sw, n.Snapshot))
	}
}

// piecemeal is how many switches' links are read by name. Each such read is of them all again, so beyond that one is of the whole network.
const piecemeal = 256

func (n *lazyNetwork) view() *view.View {
	if c := n.call; n.err == nil && n.stated < len(n.switches) {
		var names []string
		if n.stated = math.MaxInt; len(n.switches) <= piecemeal {
			for _, sw := range n.switches {
				names = append(names, sw.Name)
			}
			n.stated = len(names)
		}
		n.state, _, n.err = c.State(c.ctx, n.state, names, c.options...)
	}
	return opaque.Open(n.state)
}

// readFlows adds one switch's flows to a snapshot, or with no name, all.
func (c call) readFlows(only string, into *trace.Snapshot) error {
	_, err := c.FlowEntries(c.ctx, only, func(sw string, f *pb.Flow) error {
		into.AddFlow(sw, f)
		return nil
	}, c.options...)
	return err
}

func describeWay(w trace.Way, fault trace.Fault) wayReport {
	r := wayReport{Fate: w.Outcome(), Fault: fault, Path: w.Switches(), OutPort: w.Port}
	for _, s := range w.Steps {
		step := stepReport{Switch: s.Switch, InPort: s.Port, Bridge: s.Bridge.String()}
		if f := s.Flow(); f != nil {
			step.Flow = &message[*client.Flow]{lookup.DescribeFlow(f)}
		}
		r.Steps = append(r.Steps, step)
	}
	return r
}

func (r traceReport) print(p *printer) {
	if r.tag.print(p); r.Service != "" {
		p.line("service %s", r.Service)
	}
	r.caveats.print(p)
	if len(r.Protections) > 0 {
		p.line("")
		p.row("SWITCH", "PORT", "IF IT FAILS", "BY")
	}
	for _, s := range r.Protections {
		if len(s.Ways) == 0 {
			p.row(s.Switch, s.Port, "no protection", "-")
		}
		for _, w := range s.Ways {
			p.row(s.Switch, s.Port, w.ending(), strings.Join(w.Path, " "))
		}
	}
	for _, w := range r.Ways {
		p.line("")
		p.row("SWITCH", "IN", "BRIDGE", "TABLE", "PRIORITY", "MATCH", "ACTIONS")
		for _, s := range w.Steps {
			if s.Flow == nil {
				continue
			}
			f := s.Flow.of
			var table, priority any = f.Table, f.Priority
			if s.Bridge == foreign.Cairns.String() {
				table, priority = "-", "-"
			}
			p.row(s.Switch, orDash(s.InPort), orDash(s.Bridge), table, priority, matchText(f), cmp.Or(strings.Join(f.Actions, ","), "drop"))
		}
		if w.Fault == "" {
			p.line("%s", w.ending())
		} else {
			p.line("%s: %s", strings.ToUpper(string(w.Fault)), w.ending())
		}
	}
}

func (w wayReport) ending() string { return fmt.Sprintf("%s at %s", w.Fate, w.Path[len(w.Path)-1]) }

func matchText(f *client.Flow) string {
	parts := []string{f.Prefix, f.OtherMatch}
	if f.Label != 0 {
		parts = append(parts, fmt.Sprint("label:", f.Label))
	}
	if f.InPort != "" {
		parts = append(parts, "in_port:"+f.InPort)
	}
	return cmp.Or(strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), ","), "any")
}
