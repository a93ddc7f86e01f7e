package segment

// Condition is a fact about a switch that decides the fate of packets, and shows in no rule. The switch reports it beside its rules.
// All but Forwards are faults, so a sound port costs no report.
type Condition struct {
	Kind ConditionKind
	// Port is empty for the whole switch, or for the patch port to the operator's bridge.
	Port string
}

// ConditionKind says what holds.
type ConditionKind uint8

// The kinds. Their numbers are stored.
const (
	// Forwards has no port. The switch follows headers, and its agent takes decisions. No service crosses a switch that does not say so.
	// After a boot it belongs in the report that clears the table, or the switch's links are taken for shut in between.
	Forwards ConditionKind = 1 + iota
	// GateShut says that the port's link is up, and yet lets no header in. It is not reported of a link that is down.
	GateShut
	// NoRoom says that a full-size packet with a header does not fit through the port's link.
	NoRoom
	// PortMissing says that a rule names a port that the bridge lacks. The rule is still reported.
	PortMissing
	// PortDark says that a customer's port passes no packets.
	PortDark
	// ApplianceCutOff says that the port to or from the waypoint's appliance is missing or dark.
	ApplianceCutOff
	// FilterLost says that a filter lacks its flows, so that its packets are dropped. With no port it is the waypoint's. Otherwise it is the
	// ingress filter, and the port is one that it serves, or cairn-handover.
	FilterLost
	// ForeignFlows says that another program has written flows in Cairn's bridge within the last minute. The agent has undone them. It has no port.
	ForeignFlows
	// TableFull says that a rule which the switch was told to install waits for room. With a port, that one is dark as its own flows wait.
	TableFull
	// NoAgent says that the far switch's agent is silent, while that switch still forwards over the port's link. The link will be reported down.
	NoAgent
	// HostOpen says that the agent cannot keep the switch's own Linux off an adopted port, so its frames may reach that. It stops no service.
	HostOpen
	// Held says that the agent drops a prefix in the operator's bridge, since no flow there hands it over. The prefix stands in place of a port.
	Held

	lastConditionKind = Held
)
