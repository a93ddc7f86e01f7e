package forwarding

// flaw is how a wire that delivers falls short of being protected. A path's status goes by its worst.
type flaw uint8

const (
	flawless flaw = iota
	isSpur
	lacksBypass
	usesBypass
	flawKinds
)

var flawReasons = [flawKinds]Reason{isSpur: Spur, lacksBypass: NoBypass, usesBypass: OnBypass}

func (w *wire) flaw() flaw {
	switch {
	case w.state == bypassed:
		return usesBypass
	case w.lacks == NoBypass:
		return lacksBypass
	case w.lacks == Spur:
		return isSpur
	}
	return flawless
}

func (s *service) countFlaws() {
	clear(s.flaws[:])
	for _, h := range s.path {
		if h.wire != nil {
			s.flaws[h.wire.flaw()]++
		}
	}
}

// reflaw brings the summary up to date for a wire of which only the flaw has changed. Most changes in a storm are such, and
// a backbone link has thousands of paths, so this reads none of their other wires.
func (x *index) reflaw(w *wire, was flaw) {
	is := w.flaw()
	if is == was {
		return
	}
	for _, u := range w.users {
		s := u.service
		if s.touched || s.limits != nil || len(s.exemptAt) > 0 || s.state != Carrying && s.state != Protected {
			x.touch(s)
			continue
		}
		x.summary.count(s, -1)
		s.flaws[was]--
		s.flaws[is]++
		s.state, s.why = Protected, None
		for f := isSpur; f < flawKinds; f++ {
			if s.flaws[f] > 0 {
				s.state, s.why = Carrying, flawReasons[f]
			}
		}
		x.summary.count(s, +1)
	}
}
