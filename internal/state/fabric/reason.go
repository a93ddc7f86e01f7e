package fabric

// Reason says why a service is down, or is not protected.
type Reason uint8

// The reasons.
const (
	None Reason = iota
	NotFinalized
	Displaced
	Unlawful
	NotForwarding
	Revoked
	NotBack
	NotLaid
	NoRoute
	NoWaypoint
	Unmet
	Unpaired
	MissingRule
	Rewired
	LinkDown
	LinkBarred
	GateShut
	NoRoom
	NoPort
	NoHandOver
	PortDown
	ApplianceDown
	FilterLost
	NoMAC
	Unheard

	// The rest are those of a service that carries, worst first.

	OnBackup
	NoBackup
	NoLawfulBackup
	SharedRisk
	Spur
)

var reasons = [...]string{
	NotFinalized:   "the upgrade is not finalized, and until then no service is judged, laid or repaired: see 'cairnctl upgrade status'",
	Displaced:      "one of the operators' services has taken its traffic",
	Unlawful:       "the plan forbids its path",
	NotForwarding:  "the switch takes no services: run 'cairn-agent move' on it, and its agent without report_only",
	Revoked:        "the switch is revoked",
	NotBack:        "a switch is not back from a recovery",
	NotLaid:        "its first switch has no rule for it",
	NoRoute:        "the plan has no links that join its switches",
	NoWaypoint:     "no waypoint that its policy asks for is in reach",
	Unmet:          "no path that meets its constraints is laid",
	Unpaired:       "no path that shares no risk with its partner's is laid",
	MissingRule:    "a switch lacks its rule",
	Rewired:        "a link of its path has left the plan",
	LinkDown:       "a link is down",
	LinkBarred:     "a link is not usable: 'cairnctl link' says why",
	GateShut:       "a link's end lets no service in: see that agent's log",
	NoRoom:         "a link has no room for the header: give both ends, and all between them, an MTU of 1678",
	NoPort:         "its port is missing, or not adopted: run 'cairn-agent port adopt PORT --role tenant' on the switch",
	NoHandOver:     "it names no port here, and the switch has no hand-over: run 'cairn-agent move' or 'cairn-agent hand-over' on it",
	PortDown:       "one of its ports is dark or blocked",
	ApplianceDown:  "a port of its appliance is dark or missing",
	FilterLost:     "a filter is lost: the bridge cairn-waypoint or cairn-ingress needs its flows, with Cairn's zone in every ct",
	NoMAC:          "it has no to_mac, so routers and TCP ignore its frames",
	Unheard:        "its switch, or each end of a link, is silent",
	OnBackup:       "a link is down, and its backup is in use",
	NoBackup:       "a link has no backup",
	NoLawfulBackup: "a link has no backup that keeps to its constraints",
	SharedRisk:     "a link's only backup could fail with it, as in one duct",
	Spur:           "a link can have no backup",
}

func (r Reason) String() string { return reasons[r] }
