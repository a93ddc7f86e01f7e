package reporter

import (
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// ErrStolenKey says that the certified stream holds a report that this agent did not sign.
var ErrStolenKey = errors.New("another holder of this switch's key has spoken")

// Port is the state of a port, as its driver sees it.
type Port struct {
	Name string
	// Light is whether the port has a carrier.
	Light bool
	// Cost is a new cost for the port's link, or 0 to leave it as it is. One end's word is enough.
	Cost uint32
	// CostSet is when the cost was chosen. If the two ends disagree, the later choice holds. The
	// zero time means now in a change, and long ago in a listing of ports.
	CostSet time.Time
}

// Status describes a switch's agent.
type Status struct {
	// Booted is whether the boot report is saved. Until then the next two fields may be unset.
	Booted bool
	Switch ident.Switch
	// Saved is the position of the newest report with a receipt.
	Saved evidence.Position
	// Unconfirmed counts the signed reports without a receipt.
	Unconfirmed int
	// Settled is whether the certified view is known to show every port and flow as it is.
	Settled bool
	// Connected counts the homes that answer.
	Connected int
	// Late is whether a receipt is overdue, or a change waits for credit.
	Late bool
	// Starved is whether the switch has had to send again while too few controllers answer to be sure of an honest one.
	Starved bool
}
