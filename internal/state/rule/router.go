package rule

import "github.com/cairn-sdn/cairn/proto/pb"

const (
	// RouterCookie marks the flow that Router returns.
	RouterCookie = Cookie | 64<<32
	// OwnPort is where a router outputs the packets for its own addresses.
	OwnPort = "lo"
	// OnLink is the text of an action after which a router's outputs have no gateway. They reach another router
	// only if the packet's destination is that router's own.
	OnLink = "on_link"
	// FromSources starts the condition of an IPv6 route for some sources. Beside one, Linux may pass over the prefix's route for all.
	FromSources = "ipv6_src="
	// DropSome is the text of an action by which a route drops some packets, and gives the others to its other actions.
	DropSome = "drop_some"
)

// Router returns the flow that shows a switch to be an IP router, which unlike a bridge sends packets back by the
// port that they came in by. It takes no packet.
func Router() *pb.Flow {
	return &pb.Flow{Cookie: RouterCookie, Match: &pb.Match{Other: "an IP router"}}
}
