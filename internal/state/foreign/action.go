package foreign

// The view has these actions of a bridge as text.
const (
	// ToAgent hands a link frame to the switch's agent.
	ToAgent = "to_agent"
	// ClearInPort lets a later output send the packet back the way it came.
	ClearInPort = "clear_in_port"
)

// A router's routes are its flows.
const (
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
