package sim

import "time"

// CPU does a node's work in the order of its coming.
type CPU struct {
	// MessageTime is what a message from or to a switch takes.
	MessageTime time.Duration
	busyUntil   time.Duration
}

// work returns how soon some more work will be done.
func (n *Node) work(d time.Duration) time.Duration {
	if n.CPU == nil || d == 0 {
		return d
	}
	n.CPU.busyUntil = max(n.CPU.busyUntil, n.world.now) + d
	return n.CPU.busyUntil - n.world.now
}

// handle takes in or sends out a switch's message.
func (n *Node) handle(message func()) {
	if n.CPU == nil {
		message()
	} else {
		n.world.After(n.work(n.CPU.MessageTime), message)
	}
}
