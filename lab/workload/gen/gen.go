// Package gen makes carrier-like networks, and the storms that drills play on
// them. A preset and a seed always give the same workload.
package gen

import (
	"math/rand/v2"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// Each part draws from a stream of its own, so that another rate or number of
// services leaves the rest of the workload as it was.
const (
	topologyStream = iota
	policyStream
	serviceStream
	queryStream
	flowStream
	stormStream
	lineStream
	bandwidthStream
)

// Generate makes the workload of a preset. It has no faults.
func Generate(preset string, seed uint64, overrides Overrides) (*workload.Workload, error) {
	p, err := Lookup(preset)
	if err != nil {
		return nil, err
	}
	if p, err = p.with(overrides); err != nil {
		return nil, err
	}
	random := func(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }

	t := buildTopology(p, random(topologyStream))
	p.Switches, p.Links = len(t.net.Switches), len(t.net.Links)
	t.net.Policies = t.policies(random(policyStream))
	t.net.Services = append(t.services(p.Services, random(serviceStream)), t.lines(p.Lines, random(lineStream))...)
	if overrides.Bandwidth || p.thaws {
		rng, size := random(bandwidthStream), t.fillTenth
		loads, err := sell(t.net, rng)
		if err != nil {
			return nil, err
		}
		if p.thaws {
			size = t.fillTrunks
		}
		size(loads, rng)
	}
	tables := fillFlowTables(p, t, random(flowStream))
	w := &workload.Workload{Network: t.net, Queries: t.queries(p.Queries, random(queryStream)), Flows: tables.list()}
	w.Events = playStorm(p, t, tables, random(stormStream))
	return w, nil
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
