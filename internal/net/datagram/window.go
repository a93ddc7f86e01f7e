package datagram

import "slices"

// window stops replays, as in IPsec (RFC 4303).
type window struct {
	// newest is the highest number that has come, and bit i of seen says whether newest-i has.
	newest, seen uint64
}

// admit reports whether a number comes for the first time.
func (w *window) admit(number uint64) bool {
	if number > w.newest {
		w.newest, w.seen = number, w.seen<<(number-w.newest)
	}
	bit := uint64(1) << (w.newest - number) // It is 0 for one that is too old to tell.
	first := bit&^w.seen != 0
	w.seen |= bit
	return first
}

// A server numbers a path's datagrams anew at each restart. The high bits are random, and name the run.
const runShift, maxRuns = 32, 64

// runs has a window for each of a server's runs, in the order in which they were first heard.
type runs []window

func (r *runs) admit(number uint64) bool {
	i := slices.IndexFunc(*r, func(w window) bool { return w.newest>>runShift == number>>runShift })
	if i < 0 {
		if len(*r) == maxRuns {
			*r = slices.Delete(*r, 0, 1)
		}
		i, *r = len(*r), append(*r, window{})
	}
	return (*r)[i].admit(number)
}
