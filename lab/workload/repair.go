package workload

import "time"

const (
	// Recovery is how long the services have to recover from a storm, once all is repaired and no link is held down.
	Recovery = 30 * time.Second
	// A link that has fallen twice is held down for firstHold, and for twice as long with each fall after patientFalls, up to mostFalls.
	firstHold, patientFalls, mostFalls = 12 * time.Second, 6, 12
	// A fall that is sure to come within a second of a rise does not lengthen a hold.
	bounce = 500 * time.Millisecond
)

// Repaired returns when the last event came that could change a route, and by when the services must have recovered. It is not ok if
// nothing ever fails, or anything is left broken. Flows, and the costs of the only links of switches, may go on changing.
func (w *Workload) Repaired() (repaired, due time.Duration, ok bool) {
	state := NewState(w.Network)
	falls, rose := make([]int, len(w.Network.Links)), make([]time.Duration, len(w.Network.Links))
	lit := make([]bool, len(w.Network.Links))
	for link := range lit {
		lit[link] = true
	}
	for _, e := range w.Events {
		if e.Kind.IsFlow() {
			continue
		}
		links := state.LinksOf(state.index[e.Switch])
		if link, _ := state.LinkAt(e.Switch, e.Port); e.Kind.IsLink() {
			links = []int{link}
		}
		state.Apply(e)
		for _, link := range links {
			switch up := state.Up(link); {
			case up == lit[link] && state.IsSpur(link):
				continue
			case up && !lit[link]:
				rose[link] = e.At
			case !up && lit[link] && (falls[link] < 2 || e.At-rose[link] >= bounce):
				falls[link], ok = falls[link]+1, true
			}
			lit[link], repaired = state.Up(link), e.At
		}
	}
	steady := repaired
	for link, n := range falls {
		if ok = ok && lit[link]; n >= 2 {
			steady = max(steady, rose[link]+firstHold<<(min(max(n, patientFalls), mostFalls)-patientFalls))
		}
	}
	return repaired, steady + Recovery, ok
}

// IsSpur reports whether a link is the only one of a switch, so that its cost bears on no choice of route.
func (s *State) IsSpur(link int) bool {
	ends := s.Ends(link)
	return len(s.LinksOf(ends[0])) == 1 || len(s.LinksOf(ends[1])) == 1
}
