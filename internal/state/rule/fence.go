package rule

import "math"

// A label says that its packet has passed the firewall, so a switch with hosts takes labels only from
// its planned neighbours. Its driver keeps a fence, a flow that drops every service's label, and above
// that one gate for each such port, which lets labels by.
const (
	// TrapCookie marks the flow that hands link frames to the agent.
	TrapCookie = Cookie | 1<<32
	// FenceCookie marks the fence and its gates.
	FenceCookie = Cookie | 2<<32
	// LeaseCookie marks what a driver keeps outside table 0, to make its gates lapse.
	LeaseCookie = Cookie | 3<<32
	// FencePriority is that of the fence, just below its gates and the trap.
	FencePriority = math.MaxUint16 - 2
	// LeaseTable is the last table. In table 0 a flow with a timeout could be evicted to make room for others.
	LeaseTable = 253
	// AnyLabel is the label in the match of a fence or a gate, and stands for every label of a service.
	// No packet bears it, as there is no such stage.
	AnyLabel = math.MaxUint64
	// Admit is the text of a gate's one action.
	Admit = "admit"
)

// Owns reports whether a cookie is that of a rule, the fence or the trap.
func Owns(cookie uint64) bool {
	return cookie&CookieMask == Cookie || cookie == FenceCookie || cookie == TrapCookie
}
