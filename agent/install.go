package agent

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/decision"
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
	// The driver tells of the result as of any other change, and only once the switch forwards by it,
	// since the controllers take the report as leave to send traffic that way.
	Install(set, remove []*pb.Flow)
}

// Fencer is an Installer that drops labelled packets from all ports but the trusted ones. Another Fencer
// takes no labels from a switch whose Installer is not one.
type Fencer interface {
	// Fence names, in order, the ports that face the neighbour that the plan gives them, if that fences and
	// is not revoked. Labels from any other port are to be dropped. It is called before the first frame is
	// sent, and again whenever a cable or the plan changes the list, and must not block.
	//
	// The first list is empty, so a restart shuts each port until its next handshake, unless this is a [Leaser].
	Fence(trusted []string)
}

// Leaser is a Fencer whose gates run out by the switch's own clock, and so may outlast a restart. The agent
// starts from the ports that its listing shows as Gated.
type Leaser interface {
	Fencer
	// Lease is called in place of Fence. Unproved has those of the trusted ports whose neighbour this run has yet
	// to hear. Such a port is never to be opened. If it is open, it is to stay so for 10 s, and then to run out,
	// even if later runs name it as unproved again.
	Lease(trusted, unproved []string)
}

type (
	// SealChecker checks the controllers' signatures on a decision.
	SealChecker = decision.Checker
	// SealCache is a SealChecker that remembers its last few answers. Its zero value is ready for use.
	SealCache = decision.Cache
)

// receive takes a home's message. An error means that it was false or malformed.
func (r *runner) receive(now time.Time, from Controller, message *pb.HomeMessage) error {
	a, m, d := r.agent, r.machine, message.GetDecision()
	if d == nil {
		return m.Receive(now, from, message)
	}
	status := m.Status()
	if a.config.Installer == nil || !status.Booted {
		return nil
	}
	change, err := r.decisions.Admit(a.config.Seals, m.Roster(), status.Switch, status.Saved.Boot, d)
	if change != nil {
		a.config.Installer.Install(change.Set, change.Remove)
	}
	return err
}
