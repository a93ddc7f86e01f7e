package check

// flaps is what the second rules keep of a port's past: how often it has lately gone down, and when it came back.
type flaps struct{ falls, back int64 }

// holdSeconds is how long paths keep off a port that is back, by its falls.
var holdSeconds = [...]int64{0, 0, 12, 12, 12, 12, 12, 24, 48, 96, 192, 384, 768}

// flapsAfter returns a port's past once one statement has replaced another.
func flapsAfter(old, next statement) flaps {
	const second = 1_000_000
	f, lasted := old.flaps, next.time-old.flaps.back
	if old.up == nil {
		if next.up != nil && f.falls > 0 {
			f.back = next.time
		}
		return f
	}
	if lasted >= (holdSeconds[f.falls]+60)*second {
		f = flaps{}
	}
	if next.up != nil {
		return f
	}
	if f.falls < 2 || lasted >= second && int(f.falls) < len(holdSeconds)-1 {
		f.falls++
	}
	return flaps{falls: f.falls}
}

// flapsValue returns the end of a port's record.
func (s statement) flapsValue() []byte {
	switch {
	case s.flaps.falls == 0:
		return nil
	case s.up == nil:
		return numbers(uint64(s.flaps.falls))
	}
	return numbers(uint64(s.flaps.falls), uint64(s.time-s.flaps.back))
}
