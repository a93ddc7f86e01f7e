package agent

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// Keep-alives are sent and read only in turns, so no turn waits for a disk or goes through a whole flow
// table. That work is begun in a turn, and done aside.

// save has a trust stored. One that is still waiting gives way to it.
func (r *runner) save(trust *Trust) {
	r.unsaved = trust
	if r.saving {
		return
	}
	r.saving = true
	r.aside.Go(func() {
		for trust := r.nextUnsaved(); trust != nil; trust = r.nextUnsaved() {
			if err := r.agent.config.SaveTrust(trust); err != nil {
				r.problem(fmt.Errorf("saving the new list of controllers: %w", err))
			}
		}
	})
}

func (r *runner) nextUnsaved() (trust *Trust) {
	r.mu.Lock()
	defer r.mu.Unlock()
	trust, r.unsaved, r.saving = r.unsaved, nil, r.unsaved != nil
	return trust
}

// listPorts reads the driver's ports. Here and in listFlows, what is malformed is left out, and named to the observer.
func (r *runner) listPorts() {
	a := r.agent
	var ports []Port
	for _, p := range a.config.Driver.Ports() {
		if err := reporter.CheckPort(p); err != nil {
			a.config.Observer.Problem(0, fmt.Errorf("the driver's ports: %w", err))
		} else {
			ports = append(ports, p)
		}
	}
	r.machine.ListPorts(time.Now(), ports)
}

func (r *runner) listFlows() {
	var malformed []error
	flows := reporter.NewListing(func(yield func(reporter.Flow) bool) {
		for flow := range r.agent.config.Driver.Flows() {
			if f, err := reporter.NewFlow(flow); err != nil {
				malformed = append(malformed, err)
			} else if r.ctx.Err() != nil || !yield(f) {
				return
			}
		}
	})
	// This waits until the driver has let go of any lock that a turn may need.
	for _, err := range malformed {
		r.problem(fmt.Errorf("the driver's flows: %w", err))
	}
	if r.ctx.Err() == nil { // Else the listing may be cut short.
		r.agent.postFlows(func(m *reporter.Machine, _ time.Time) { m.ListFlows(flows) })
	}
}

// problem tells the observer from outside a turn.
func (r *runner) problem(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.agent.config.Observer.Problem(0, err)
}
