package agent

import (
	"iter"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Driver connects an Agent to one kind of switch. The agent calls it from one goroutine at a time, but for Flows.
//
// The driver in turn tells the agent of each change, in order and after the listings show it, through
// [Agent.SetPort], [Agent.SetFlow], [Agent.DeleteFlow] and [Agent.Deliver]. Those never block and
// never call the driver, so the driver may hold its own lock around them.
type Driver interface {
	// Ports and Flows list the switch's whole state. The agent reads them when it starts, after
	// [Agent.Reconcile], and about every 15 minutes. Ports must not block.
	Ports() []Port
	// Flows is called and read on a goroutine of its own, beside the other calls, and may take its time.
	// A change that the driver tells of meanwhile counts as newer. The agent keeps none of the flows' memory.
	Flows() iter.Seq[*pb.Flow]
	// Send puts a frame of at most MaxFrame bytes on a port's link. It must not block, and may lose
	// the frame. It may keep the bytes, but not change them.
	Send(port string, frame []byte)
}

// MaxFrame bounds the size of a link frame, in bytes.
const MaxFrame = reporter.MaxFrame

type (
	// Port is the state of a port: its Name, whether it has Light, and a Cost for its link (0 for no
	// change) with the time CostSet at which that was chosen.
	Port = reporter.Port
	// Tag is a driver's name for one change. Observer.Certified gives it back once the switch holds
	// proof that the change is saved. 0 asks for no word.
	Tag = reporter.Tag
	// Observer hears of every signed report, send, refusal, receipt and certified change.
	Observer = reporter.Observer
	// NopObserver ignores everything. Embed it to implement part of Observer.
	NopObserver = reporter.NopObserver
	// Receipt is checked proof of how far the switch's reports are saved.
	Receipt = reporter.Receipt
	// Status describes an Agent.
	Status = reporter.Status
)

// ErrStolenKey goes to Observer.Problem when the certified stream holds a report that this agent did
// not sign. The agent contests the key, and no route uses the switch until it has a new one.
var ErrStolenKey = reporter.ErrStolenKey

// ErrLostReceipt goes to Observer.Problem when a later version lacks a report that was saved. The controllers' log has forked, and
// the key is not at fault. The agent boots again, and shows its proof to each controller that it connects to.
var ErrLostReceipt = reporter.ErrLostReceipt

// ErrRelayed goes to Observer.Problem when the agent begins to be served through its neighbours, for want of a controller in reach.
var ErrRelayed = reporter.ErrRelayed

// PrefixBytes encodes a destination for a flow's pb.Match.
func PrefixBytes(p netip.Prefix) []byte { return evidence.PrefixBytes(p) }
