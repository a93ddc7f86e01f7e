package agent

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Installer changes a switch's table, whose entries come in the form of flows. The agent never calls it during another call of it
// or of the [Driver], but for Flows, and only with changes that f+1 controllers have signed, newer than all before them.
// It is given none unless it is also a [Chooser].
type Installer interface {
	// Install adds the entries of set, each in place of any with its key, and removes those of remove. It must not block, and must
	// keep the order of its calls. It may keep the flows, and may lose a change: that is sent again.
	//
	// A driver must leave out an entry that it cannot carry out in full, or tenants would mix. It tells of the result as of any other
	// change, and only once the switch forwards by it, since the controllers take the report as leave to send traffic that way.
	Install(set, remove []*pb.Flow)
}

// Chooser is an Installer that knows all that it has been given, also where it has yet to tell of that.
type Chooser interface {
	Installer
	// Choose returns the steps of a decision that find the table as the controllers saw it, and change it. Install is then called
	// with those. The driver is to tell of each of them, even if a later one has undone it.
	Choose(*pb.RuleChange) (set, remove []*pb.Flow)
}

// Fencer is an Installer that drops services' packets from all links but the trusted ones.
// Nothing shuts its ports while its agent is dead, so a [TokenFencer] is safer.
type Fencer interface {
	// Fence names, in order, the ports that face the neighbour that the plan gives them, if that fences and
	// is not revoked. Services' packets from any other link are to be dropped. It is called before the first frame is
	// sent, and again whenever a cable or the plan changes the list, and must not block.
	//
	// The first list is empty, so a restart shuts each port until the agent has read the plan.
	Fence(trusted []string)
}

// TokenFencer is an Installer that takes a service's frame only if it bears its link's secret token, so its gates can
// outlast the agent.
type TokenFencer interface {
	// Gates returns those that the switch has from an earlier run, just as they were set. One whose port may have
	// lost its light since then is to have zero tokens. It is called once, first.
	Gates() []Gate
	// SetGates replaces all the gates. A service's frame is to be dropped unless it comes by a gate's port and has its In for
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

type (
	// Gate is a Port that takes services' frames, its two tokens In and Out, and an opaque record of the Neighbour of up to 300 bytes.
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
		driver := a.config.Installer.(Chooser)
		if set, remove := driver.Choose(change); len(set)+len(remove) > 0 {
			driver.Install(set, remove)
		}
		m.Decided(now, d.Seal)
	}
	return err
}
