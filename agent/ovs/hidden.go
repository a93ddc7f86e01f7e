package ovs

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// hiddenPriority is where Open vSwitch's own flows start, above all that OpenFlow can write.
const hiddenPriority = 180_000

// lastTable is the last that a miss can go on to.
const lastTable = 253

// hidden is the ways in which a bridge sends packets on by no flow that OpenFlow shows.
type hidden struct {
	// inBand control floods some IPv4 and ARP packets, so that the bridge can reach a controller or a manager.
	inBand bool
	// mirrors copy packets to a port or a VLAN.
	mirrors bool
	// continuing has the tables that send their misses on to the next, unless missesHidden is set.
	continuing   openflow.Continuing
	missesHidden bool
}

// standIns returns flows that say so in the view. But for those of misses, each may match or not, and has an action that no trace can follow.
func (h hidden) standIns() (flows []*pb.Flow) {
	add := func(match *pb.Match, action string) {
		flows = append(flows, &pb.Flow{Priority: hiddenPriority, Match: match, Actions: []*pb.Action{describe.Other(action)}})
	}
	if h.inBand {
		add(&pb.Match{Prefix: evidence.PrefixBytes(netip.PrefixFrom(netip.IPv4Unspecified(), 0)), Other: "in-band control"}, "output:normal")
		add(&pb.Match{Other: "eth_type=0x0806,in-band control"}, "output:normal")
	}
	if h.mirrors {
		add(&pb.Match{Other: "selected by a mirror"}, "mirror")
	}
	if h.missesHidden {
		flows = append(flows, &pb.Flow{Priority: hiddenPriority, Cookie: rule.MissCookie, Match: &pb.Match{Other: "a miss, whose setting only OpenFlow 1.2 shows"}})
	}
	for table, continues := range h.continuing[:lastTable] {
		if continues {
			flows = append(flows, &pb.Flow{
				Table: uint32(table), Priority: hiddenPriority, Cookie: rule.MissCookie, Match: &pb.Match{Other: "a miss"},
				Actions: []*pb.Action{{Kind: &pb.Action_GotoTable{GotoTable: uint32(table) + 1}}},
			})
		}
	}
	return flows
}

// readMisses asks a bridge what its tables do with a miss. No monitor tells of a change.
func (h *hidden) readMisses(ctx context.Context, path string) error {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	h.continuing, err = openflow.ReadMisses(socket)
	if h.missesHidden = errors.Is(err, openflow.ErrMissesHidden); h.missesHidden {
		return nil
	}
	return err
}

// setHidden has the agent list the flows again if their stand-ins have changed.
func (d *driver) setHidden(h hidden) {
	if before, s := d.hidden.Swap(&h), d.current.Load(); s != nil && (before == nil || *before != h) {
		s.sink.Reconcile(0)
	}
}
