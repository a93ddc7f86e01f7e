// Package wire defines what a lab controller and its parent process say to each other.
//
// The parent starts
//
//	cairn-lab controller --config FILE [--rtt 10,20,25] [--order LINE]...
//
// and writes one Order a line to its standard input. Each --order is in force from the start. The
// controller writes one Event a line to its standard output, logs to standard error, and exits when
// its standard input closes.
package wire

import (
	"encoding/json"
	"time"
)

// Action is what an Order asks for.
type Action string

// The actions.
const (
	// Lie adds the lie in Arg. Group names all who now lie, this controller included.
	Lie Action = "lie"
	// Fellows changes only the list of liars, to Group.
	Fellows Action = "fellows"
	// Honest ends every lie.
	Honest Action = "honest"
	// Surrender takes away a stolen switch key. The lies go on without it.
	Surrender Action = "surrender"
	// Isolate cuts the controller off from all but the controllers in Group.
	Isolate Action = "isolate"
	// Heal ends the isolation.
	Heal Action = "heal"
	// Crash silences the controller's sockets, and undoes what it has not synced. The parent then stops the process,
	// and kills it when the machine is to come back. It needs --fragile, and is obeyed even while the controller starts.
	Crash Action = "crash"
)

// Order steers a controller. It travels as JSON.
type Order struct {
	Action Action `json:"action"`
	// Arg is a lie as faults.csv spells it.
	Arg string `json:"arg,omitempty"`
	// Group holds names of controllers.
	Group []string `json:"group,omitempty"`
}

// String returns the order's line, without the newline.
func (o Order) String() string {
	b, _ := json.Marshal(o) // It holds only strings.
	return string(b)
}

// Kind says what an Event reports.
type Kind string

// The kinds of event.
const (
	// Started says that the stored state is loaded and the controller runs.
	Started Kind = "started"
	// TermChanged says that the controller entered another term or epoch.
	TermChanged Kind = "term"
	// PhaseChanged says that it began or ceased to vote; Phase and Why say more.
	PhaseChanged Kind = "phase"
	// FirstVote is its first prepare or commit vote since the start.
	FirstVote Kind = "first-vote"
	// FreshChanged says that its answers turned fresh or stale. It starts stale, without this event.
	FreshChanged Kind = "fresh"
	// Acted says that Acts has changed. It comes at most four times a second, and at the exit.
	Acted Kind = "acts"
	// Obeyed says that Order is in force.
	Obeyed Kind = "obeyed"
)

// Event is one line of JSON. Every event gives the controller's whole state.
type Event struct {
	At   time.Time `json:"at"`
	Kind Kind      `json:"kind"`

	Epoch uint64 `json:"epoch"`
	Term  uint64 `json:"term"`
	// Leader names the leader of Term. Term 0 has none.
	Leader  string `json:"leader,omitempty"`
	Version uint64 `json:"version"`
	Phase   string `json:"phase"`
	Why     string `json:"why,omitempty"`
	Fresh   bool   `json:"fresh"`
	// Acts counts how often each kind of lie has really acted since the start. A key such as
	// "forge/block" counts one way of acting, and is included in its kind's count.
	Acts  map[string]uint64 `json:"acts,omitempty"`
	Order *Order            `json:"order,omitempty"`
}
