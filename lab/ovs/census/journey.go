// Package census follows every IPv4 packet through a testbed, by what the kernel shows on each
// cable. It asks nothing of the bridges, the agents or the controllers.
package census

import (
	"net/netip"
	"slices"
	"time"
)

// Journey is what became of one packet that a host sent.
type Journey struct {
	To  netip.Addr
	TCP bool
	// Delivered is zero if the packet reached no host.
	Sent, Delivered time.Time
	// Path names the bridges that it arrived at, in order.
	Path []string
	// Through has the places in Path at which it was on a backup, so that no filter saw it.
	Through []int
	// Backup says that it took a backup, which may be a single link round a switch.
	Backup bool
}

// legs returns the bridges that the packet's own path took it to, and its way from each of them to the next.
func (j Journey) legs() (stops []string, legs [][]string) {
	for i, bridge := range j.Path {
		if len(legs) > 0 {
			legs[len(legs)-1] = append(legs[len(legs)-1], bridge)
		}
		if !slices.Contains(j.Through, i) {
			stops, legs = append(stops, bridge), append(legs, []string{bridge})
		}
	}
	return stops, legs
}

// Arrived reports whether the packet reached a host.
func (j Journey) Arrived() bool { return !j.Delivered.IsZero() }

// Bypassed reports whether the packet reached a host without passing the firewall.
func (j Journey) Bypassed(firewall string) bool {
	stops, _ := j.legs()
	return j.Arrived() && !slices.Contains(stops, firewall)
}

// Looped reports whether the packet came to a bridge twice. It may come once on its way to the
// firewall, and once more after it. A backup may take it back through a bridge, but through none twice.
func (j Journey) Looped(firewall string) bool {
	stops, legs := j.legs()
	turn := max(slices.Index(stops, firewall), 0)
	return repeats(stops[:turn]) || repeats(stops[turn:]) || slices.ContainsFunc(legs, repeats)
}

func repeats(path []string) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(path)))) < len(path)
}

// Counts sums up journeys.
type Counts struct {
	Sent      int `json:"sent"`
	Delivered int `json:"delivered"`
	// TCP is the part of Delivered that was TCP.
	TCP      int `json:"tcp"`
	Bypassed int `json:"bypassed"`
	Looped   int `json:"looped"`
	// FailedOver is the part of Delivered that took a backup.
	FailedOver int `json:"failed_over"`
}

// Count sums up journeys that all had to pass the firewall.
func Count(journeys []Journey, firewall string) (c Counts) {
	count := func(n *int, holds bool) {
		if holds {
			*n++
		}
	}
	for _, j := range journeys {
		c.Sent++
		count(&c.Delivered, j.Arrived())
		count(&c.TCP, j.Arrived() && j.TCP)
		count(&c.FailedOver, j.Arrived() && j.Backup)
		count(&c.Bypassed, j.Bypassed(firewall))
		count(&c.Looped, j.Looped(firewall))
	}
	return c
}

// Between returns the journeys that began in a span of time. They must be in the order of Sent.
func Between(journeys []Journey, from, to time.Time) []Journey {
	at := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(journeys, t, func(j Journey, t time.Time) int { return j.Sent.Compare(t) })
		return i
	}
	return journeys[at(from):max(at(from), at(to))]
}

// LongestGap returns the longest time from sending one packet that arrived to the arrival of the next.
func LongestGap(journeys []Journey) (gap time.Duration) {
	var last time.Time
	for _, j := range journeys {
		if !j.Arrived() {
			continue
		}
		if !last.IsZero() {
			gap = max(gap, j.Delivered.Sub(last))
		}
		last = j.Sent
	}
	return gap
}
