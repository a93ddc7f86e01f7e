package sim

import "time"

// lineQueue is how long a datagram may wait for a narrow line.
const lineQueue = 200 * time.Millisecond

// Line is one switch's management line, if that is not perfect. Up leads to the controllers.
type Line struct {
	Up, Down Direction
	// NoStreams loses all but datagrams.
	NoStreams bool
	// Unreachable nodes are out of this switch's reach.
	Unreachable map[*Node]bool
}

// Direction is one way of a Line.
type Direction struct {
	// Cut loses everything. No stream works then, either way.
	Cut bool
	// NoDatagrams is as a firewall, or a NAT that keeps the socket's flows on an address that it has lost.
	NoDatagrams bool
	// Largest is the most bytes that a datagram may hold, and Rate the bytes a second. Either may be 0, for no limit.
	Largest, Rate int

	// freeAt is when all that it has been given will have left, and streams has what waits on each node's.
	freeAt  time.Duration
	streams map[*Node][]*streamed
}

// streamed is a message on a stream, of which some bytes are left to send.
type streamed struct {
	left int
	// passed is called after each segment.
	passed func(whole bool)
}

// occupy returns how long so many bytes take to leave.
func (d *Direction) occupy(w *World, size int) time.Duration {
	if d.Rate == 0 {
		return 0
	}
	d.freeAt = max(d.freeAt, w.now) + time.Duration(size)*time.Second/time.Duration(d.Rate)
	return d.freeAt - w.now
}

// datagrams returns how long a message waits, and whether all its parts pass.
func (d *Direction) datagrams(w *World, size int) (wait time.Duration, passes bool) {
	const framing = 100
	if d.Cut || d.NoDatagrams || d.Largest > 0 && min(size, datagramSize) > d.Largest {
		return 0, false
	}
	for ; size >= 0; size -= datagramSize {
		if d.freeAt-w.now > lineQueue {
			return 0, false
		}
		wait = d.occupy(w, min(size, datagramSize)+framing)
	}
	return wait, true
}

// stream sends a message behind the others of its stream. The streams share the line, a segment at a time.
func (d *Direction) stream(w *World, n *Node, m *streamed) {
	if d.streams == nil {
		d.streams = map[*Node][]*streamed{}
	}
	if d.streams[n] = append(d.streams[n], m); len(d.streams[n]) == 1 {
		d.segment(w, n)
	}
}

func (d *Direction) segment(w *World, n *Node) {
	m := d.streams[n][0]
	w.After(d.occupy(w, min(m.left, datagramSize)), func() {
		m.left -= datagramSize
		if m.passed(m.left <= 0); m.left <= 0 {
			d.streams[n] = d.streams[n][1:]
		}
		if len(d.streams[n]) > 0 {
			d.segment(w, n)
		}
	})
}
