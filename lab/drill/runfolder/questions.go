package runfolder

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// ProbeLead is how long before a cut a reader makes sure that a route crosses the link.
	ProbeLead = 250 * time.Millisecond
	// A cut is probed only if it lasts leastCut, and for at most longestProbe.
	leastCut, longestProbe = time.Second, 30 * time.Second
	// One cut is probed for every readsPerProbe questions.
	readsPerProbe = 100
	// madeUpQueries stand in for a workload that has none.
	madeUpQueries = 1000
)

// Questions is what the readers ask, and what the applications beside them write.
type Questions struct {
	RoundTrips wan.RoundTrips
	Queries    []workload.Query
	// Rate is the questions a second of all sites together, besides the probes.
	Rate   int
	Probes []Probe
	// Copies is as in Options.
	Copies bool
	Writes Writes
}

// Probe is a cut to be timed, by asking for the route between the link's ends.
type Probe struct {
	// Event is the cut's row in the schedule, from 1.
	Event          uint32
	At, Until      time.Duration
	Src, Port, Dst string
}

func chooseQuestions(w *workload.Workload, o Options) *Questions {
	q := &Questions{RoundTrips: o.RoundTrips, Queries: w.Queries, Rate: o.ReadRate, Copies: o.Copies, Writes: chooseWrites(w, o)}
	rng := rand.New(rand.NewPCG(1, 1))
	if switches := w.Network.Switches; len(q.Queries) == 0 && len(switches) > 0 {
		for range madeUpQueries {
			q.Queries = append(q.Queries, workload.Query{Src: switches[rng.IntN(len(switches))].Name, Dst: switches[rng.IntN(len(switches))].Name})
		}
	}
	// Every lasting cut is as likely to be probed as any other, so bursts get their share.
	cuts := lastingCuts(w)
	chance := float64(q.Rate) / readsPerProbe * max(w.Span().Seconds(), 1) / float64(len(cuts))
	q.Probes = slices.DeleteFunc(cuts, func(Probe) bool { return rng.Float64() >= chance })
	return q
}

func lastingCuts(w *workload.Workload) []Probe {
	var cuts []Probe
	truth, open := workload.NewState(w.Network), map[int]int{}
	for i, e := range w.Events {
		if truth.Apply(e) == 0 || !e.Kind.IsLink() {
			continue
		}
		link, _ := truth.LinkAt(e.Switch, e.Port)
		if cut, ok := open[link]; ok {
			cuts[cut].Until = min(cuts[cut].Until, e.At)
			delete(open, link)
		}
		if l := w.Network.Links[link]; e.Kind == workload.LinkDown {
			far := l.A
			if far == e.Switch {
				far = l.B
			}
			open[link] = len(cuts)
			cuts = append(cuts, Probe{uint32(i + 1), e.At, e.At + longestProbe, e.Switch, e.Port, far})
		}
	}
	return slices.DeleteFunc(cuts, func(p Probe) bool { return p.Until-p.At < leastCut })
}
