package agent

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Installer changes a switch's flow table. The agent never calls it during another call of it or of the
// [Driver], but for Flows, and only with changes that f+1 controllers have signed, newer than all before them.
type Installer interface {
	// Install adds the flows of set, each in place of any with its table, priority and match, and
	// removes those of remove. A flow may be there, or gone, already. It must not block, and must keep
	// the order of its calls. It may keep the flows, and may lose a change: that is sent again.
	//
	// A change is best made whole or not at all. Any part is safe, but that a flow for a prefix must not go
	// before those of set that overlap it are in: its packets would fall to flows that know of no policy.
	//
	// A tenant's first flow also matches a port and a VLAN, and its last has the actions "set_vlan:" and "address_to:". A driver
	// must leave out a flow that it cannot carry out in full, or tenants would mix.
	//
	// The driver tells of the result as of any other change, and only once the switch forwards by it,
	// since the controllers take the report as leave to send traffic that way. A change that it has not told of
	// within 15 s counts as lost.
	Install(set, remove []*pb.Flow)
}

// Fencer is an Installer that drops labelled packets from all ports but the trusted ones. It exchanges labels only with
// other Fencers. Nothing shuts its ports while its agent is dead, so a [TokenFencer] is safer.
type Fencer interface {
	// Fence names, in order, the ports that face the neighbour that the plan gives them, if that fences and
	// is not revoked. Labels from any other port are to be dropped. It is called before the first frame is
	// sent, and again whenever a cable or the plan changes the list, and must not block.
	//
	// The first list is empty, so a restart shuts each port until the agent has read the plan.
	Fence(trusted []string)
}

// TokenFencer is an Installer that takes a labelled frame only if it bears its link's secret token, so its gates can
// outlast the agent. It exchanges labels only with other TokenFencers.
type TokenFencer interface {
	// Gates returns those that the switch has from an earlier run, just as they were set. One whose port may have
	// lost its light since then is to have zero tokens. It is called once, first.
	Gates() []Gate
	// SetGates replaces all the gates. A labelled frame is to be dropped unless it comes by a gate's port and has its In for
	// a source address, which must then be overwritten. One that a rule sends by that port gets Out. Neither may
	// show in the flows that the driver reports. It is called when Fence would be, and must not block.
	SetGates([]Gate)
}

// Rememberer is a TokenFencer that also keeps the neighbours of the gates that are shut, and gives them among its Gates with zero
// tokens. A link that is down while the agent restarts then opens again with no quorum.
type Rememberer interface {
	TokenFencer
	// Remember replaces all of those. It is called before each SetGates, and must not block.
	Remember(shut []Gate)
}

// Leaser is a Fencer that is told by Lease, always with no unproved port.
//
// Deprecated: A gate outlasts a restart only on a [TokenFencer].
type Leaser interface {
	Fencer
	Lease(trusted, unproved []string)
}

type (
	// Gate is a Port that takes labels, its two tokens In and Out, and an opaque record of the Neighbour of up to 300 bytes.
	Gate = reporter.Gate
	// Token is a random unicast MAC address, which only the two ends of a link know.
	Token = reporter.Token
)

func fences(i Installer) bool {
	switch i.(type) {
	case Fencer, TokenFencer:
		return true
	}
	return false
}

func setGates(i Installer, gates []Gate) {
	trusted := make([]string, len(gates))
	for n, g := range gates {
		trusted[n] = g.Port
	}
	switch driver := i.(type) {
	case TokenFencer:
		driver.SetGates(gates)
	case Leaser:
		driver.Lease(trusted, nil)
	case Fencer:
		driver.Fence(trusted)
	}
}

type (
	// SealChecker checks the controllers' signatures on a decision.
	SealChecker = decision.Checker
	// SealCache is a SealChecker that remembers its last few answers. Its zero value is ready for use.
	SealCache = decision.Cache
)

func (r *runner) install(now time.Time, d *pb.Decision) error {
	a, m := r.agent, r.machine
	if !m.TakesRules() {
		return nil
	}
	status := m.Status()
	change, err := r.decisions.Admit(a.config.Seals, m.Roster(), status.Switch, status.Saved.Boot, d)
	if change != nil {
		change = chosen(a.config.Installer, change)
		if set := m.Admit(now, change); len(set)+len(change.Remove) > 0 {
			a.config.Installer.Install(set, change.Remove)
		}
		m.Decided(now, d.Seal)
	}
	return err
}
