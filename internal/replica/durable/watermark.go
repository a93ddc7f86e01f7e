package durable

// Watermark says how far a controller has voted. It is kept outside the data folder, in memory that outlives the
// process and not the machine. So no copy of the disk holds it, and it shows whether the disk is current.
type Watermark struct {
	Epoch, Incarnation uint64
	// The disk's vote counter is between these two, which differ only during a sync.
	Synced, Written uint64
	// Asked is an incarnation that a run has asked to rejoin as, and that none has taken up, or 0. Replaces is the one before it.
	Asked, Replaces uint64
}

// Age is what a watermark shows of a disk.
type Age int

// The ages.
const (
	// Unknown means that there is no watermark, or that the controller has voted elsewhere since.
	Unknown Age = iota
	Current
	Old
)

// Judge compares a disk with the watermark, which is zero if there is none.
func (w Watermark) Judge(s *State) Age {
	switch counter := s.Memory.GetCounter(); {
	case w.Incarnation == 0 || !Holds(s.Memory, w.Incarnation) || counter > w.Written:
		return Unknown
	case counter >= w.Synced:
		return Current
	case w.Epoch < s.Lineage.Roster().LastRecovery: // The operators have given up those votes.
		return Unknown
	}
	return Old
}

// Towards returns the watermark that holds from before the records of next are written until they are synced.
func (w Watermark) Towards(next Watermark) Watermark {
	if w.Incarnation == next.Incarnation {
		w.Written = max(w.Written, next.Written)
	}
	w.Asked, w.Replaces = next.Asked, next.Replaces // It is forgotten here before any disk has it.
	return w
}
