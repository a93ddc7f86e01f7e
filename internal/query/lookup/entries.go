package lookup

import (
	"cmp"
	"fmt"
	"net"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// describeEntry spells out what the controllers have decided, or what a switch reports of itself.
func describeEntry(info *pb.FlowInfo, e segment.Entry) {
	if f, is := foreign.FactOf(e); is {
		info.Entry, info.OtherMatch, info.Actions = "fact", "bridge="+f.Bridge.String(), []string{f.String()}
		if f.Port != "" {
			info.OtherMatch += ",port=" + f.Port
		}
		return
	}
	switch item, _ := e.Item(); item := item.(type) {
	case segment.Rule:
		describeRule(info, &item)
	case segment.Backup:
		info.Entry, info.Actions = "backup", []string{"hops:" + hopsText(item.Hops)}
		info.OtherMatch = fmt.Sprintf("failed=%d,next=%d,class=%#x", item.Failed, item.Next, item.Class)
	case segment.Members:
		info.Entry, info.OtherMatch = "members", fmt.Sprint("adjacency=", item.Adjacency)
		if len(item.Ports) == 0 {
			info.Actions = []string{"shut"}
		}
		for _, port := range item.Ports {
			info.Actions = append(info.Actions, "member:"+port)
		}
	case segment.Claim:
		info.Entry, info.OtherMatch, info.Actions = "nested", claimText(item), []string{"keep_from_wider"}
	case segment.Condition:
		kind, meaning := DescribeCondition(item)
		if info.Entry, info.OtherMatch, info.Actions = "condition", kind, []string{meaning}; item.Port != "" {
			info.OtherMatch += ",port=" + item.Port
		}
	default:
		info.Entry, info.OtherMatch, info.Actions = "malformed", fmt.Sprintf("key=%x", e.Key), []string{fmt.Sprintf("value:%x", e.Value)}
	}
}

func describeRule(info *pb.FlowInfo, r *segment.Rule) {
	if info.Service = r.Service; r.Ingress != nil {
		info.Entry, info.OtherMatch = "ingress", claimText(segment.Claim{Circuit: *r.Ingress, Payload: r.Payload})
	} else {
		info.Entry, info.OtherMatch = "arrival", fmt.Sprintf("service=%d,leg=%d,tag=%#x", r.Service, r.Arrival.Index, r.Arrival.Tag)
	}
	if r.Rate != 0 {
		info.Actions = append(info.Actions, "police:"+netfile.Rate(r.Rate).String())
	}
	if r.Filter != nil {
		info.Actions = append(info.Actions, "waypoint")
	}
	switch {
	case r.Deliver != nil:
		if r.Deliver.MAC != [6]byte{} {
			info.Actions = append(info.Actions, "set_mac:"+net.HardwareAddr(r.Deliver.MAC[:]).String())
		}
		info.Actions = append(info.Actions, "deliver:"+circuitText(r.Deliver.Circuit))
	case r.Send.Hops[0] == segment.Nowhere:
		info.Actions = append(info.Actions, "drop")
	default:
		info.Actions = append(info.Actions, fmt.Sprintf("leg:%d", r.Send.Leg.Index), fmt.Sprintf("tag:%#x", r.Send.Leg.Tag),
			fmt.Sprintf("class:%#x", r.Send.Class), "hops:"+hopsText(r.Send.Hops))
	}
}

func circuitText(c segment.Circuit) string {
	port := cmp.Or(c.Port, segment.HandOver)
	if c.VLAN != segment.Untagged && c.VLAN != segment.WholePort {
		return fmt.Sprintf("%s@%d", port, c.VLAN)
	}
	return port
}

func claimText(c segment.Claim) string {
	text := "from=" + circuitText(c.Circuit)
	if c.Payload.Prefix.IsValid() {
		return text + ",prefix=" + c.Payload.Prefix.String()
	}
	return text + ",frames"
}

func hopsText(hops segment.Hops) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(hops), "[]"), " ", "/")
}
