package main

import (
	"context"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/bench/peers/cairn"
	"github.com/cairn-sdn/cairn/lab/bench/peers/comet"
	"github.com/cairn-sdn/cairn/lab/bench/peers/etcd"
	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
)

// system is one entrant: its node, and how switches talk to it.
type system struct {
	node  func(context.Context, stage.Stage) error
	style load.Style
}

var systems = map[string]system{
	"cairn":           {cairn.Run, load.Style{Checker: cairn.Checker, Standbys: true, Datagrams: true, Wait: reporter.RetryAfter}},
	"cometbft":        {comet.Run, load.Style{Checker: comet.Checker}},
	"cometbft-shared": {comet.Run, load.Style{Checker: comet.Checker, Shared: true}},
	"etcd":            {etcd.Run, load.Style{Checker: etcd.Checker}},
}

// styleFor gives a peer what suits the trial: every home at once for latency, and one home for the
// highest rate. Cairn's switches always do as its agent does.
func (s system) styleFor(climbs bool) load.Style {
	if climbs && !s.style.Standbys {
		s.style.Wait = promise
	}
	return s.style
}
