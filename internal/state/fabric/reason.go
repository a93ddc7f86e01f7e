package fabric

import "github.com/cairn-sdn/cairn/internal/state/segment"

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
	NoCapacity
	MissingRule
	TableFull
	Rewired
	FormerEnd
	LinkDown
	LinkBarred
	GateShut
	NoRoom
	NoPort
	NoHandOver
	NotHandedOver
	PortDown
	ApplianceDown
	FilterLost
	NoMAC
	Unheard
	Untraced

	// The rest are those of a service that carries, worst first.

	NoAgent
	NotRaised
	OnBackup
	UnheardBackup
	NoBackup
	NoLawfulBackup
	SharedRisk
	Spur
)

var reasons = [...]struct{ name, text string }{
	NotFinalized:   {"not_finalized", "the upgrade is not finalized, and until then no service is judged, laid or repaired: see 'cairnctl upgrade status'"},
	Displaced:      {"displaced", "one of the operators' services has taken its traffic"},
	Unlawful:       {"unlawful", "the plan forbids its path"},
	NotForwarding:  {"not_forwarding", "the switch takes no services: run 'cairn-agent move' on it, and its agent without report_only"},
	Revoked:        {"revoked", "the switch is revoked"},
	NotBack:        {"not_back", "the switch has not reported its rules since a recovery or its new key: start its agent, with that key"},
	NotLaid:        {"not_laid", "its first switch has no rule for it"},
	NoRoute:        {"no_route", "the plan has no links that join its switches"},
	NoWaypoint:     {"no_waypoint", "no waypoint that its policy asks for is in reach"},
	Unmet:          {"unmet", "no path that meets its constraints is laid"},
	Unpaired:       {"unpaired", "no path that shares no risk with its partner's is laid"},
	NoCapacity:     {"no_capacity", "this link is too full for its bandwidth, and no other path has room: it starts by itself when one has"},
	NotRaised:      {"not_raised", "this link is too full for its new bandwidth, and no other path has room: it keeps its former one until then"},
	MissingRule:    {"missing_rule", "a switch lacks its rule"},
	TableFull:      {"table_full", "the switch has no room for a rule: raise its limit on flows, or remove services there"},
	Rewired:        {"rewired", "a link of its path has left the plan"},
	FormerEnd:      {"former_end", "its packets still go to its former last switch"},
	LinkDown:       {"link_down", "a link is down"},
	LinkBarred:     {"link_barred", "a link is not usable: 'cairnctl link' says why"},
	GateShut:       {"gate_shut", "a link's end lets no service in: see that agent's log"},
	NoRoom:         {"no_room", "a link has no room for the header: give both ends, and all between them, an MTU of 1678"},
	NoPort:         {"no_port", "its port is missing, or not adopted: run 'cairn-agent port adopt PORT --role tenant' on the switch"},
	NoHandOver:     {"no_hand_over", "it names no port here, and the switch has no hand-over: run 'cairn-agent move' or 'cairn-agent hand-over' on it"},
	NotHandedOver:  {"held", "no flow of your bridge hands its packets to to-cairn, so they are dropped and pass round no waypoint: restore that flow"},
	PortDown:       {"port_down", "its customer's port is dark or blocked or, if no port is named, Open vSwitch is not running"},
	ApplianceDown:  {"appliance_down", "a port of its appliance is dark or missing"},
	FilterLost:     {"filter_lost", "a filter is lost: the bridge cairn-waypoint or cairn-ingress needs its flows, with Cairn's zone in every ct"},
	NoMAC:          {"no_mac", "it has no to_mac, so routers and TCP ignore its frames"},
	Unheard:        {"unheard", "no agent is heard that would report a fault here: start the agents at both ends"},
	Untraced:       {"untraced", "a backup takes its packets round a link that has left the plan, until that backup is removed"},
	NoAgent:        {"no_agent", "the switch at the link's far end forwards, but its agent is silent, so its rules cannot change: start that agent"},
	OnBackup:       {"on_backup", "a link is down, and its backup is in use"},
	UnheardBackup:  {"unheard_backup", "a link's backup crosses switches whose agents are not heard, so it may be broken"},
	NoBackup:       {"no_backup", "a link has no backup"},
	NoLawfulBackup: {"no_lawful_backup", "a link has no backup that keeps to its constraints"},
	SharedRisk:     {"shared_risk", "a link's only backup could fail with it, as in one duct"},
	Spur:           {"spur", "a link can have no backup"},
}

func (r Reason) String() string { return reasons[r].text }

// Name is what programs know the reason by.
func (r Reason) Name() string { return reasons[r].name }

// Uncertain reports whether a reason only says that nobody can tell whether the packets arrive.
func (r Reason) Uncertain() bool {
	return r == NotFinalized || r == NotBack || r == Unheard || r == Untraced
}

// ReasonOf returns what a condition does to the services that it bears on, or None.
func ReasonOf(c segment.Condition) Reason {
	if c == (segment.Condition{Kind: segment.PortMissing}) {
		return NoHandOver
	}
	return map[segment.ConditionKind]Reason{
		segment.GateShut: GateShut, segment.NoRoom: NoRoom, segment.PortMissing: NoPort, segment.PortDark: PortDown,
		segment.ApplianceCutOff: ApplianceDown, segment.FilterLost: FilterLost, segment.TableFull: TableFull, segment.NoAgent: NoAgent, segment.Held: NotHandedOver,
	}[c.Kind]
}
