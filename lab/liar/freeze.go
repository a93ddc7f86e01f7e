package liar

import "github.com/cairn-sdn/cairn/lab/workload"

// freeze, as leader, gives every cut its parent's time, so that no drain ends and the forwarding rounds slow down.
type freeze struct{ ghostwriter }

func (a *freeze) speak(s *scene) {
	for _, cut := range a.take(s) {
		s.sendTo(s.others(), a.write(s, a.last.Wire.Time, cut.Wire.Batches))
		s.acted(workload.Freeze, "cut")
	}
}
