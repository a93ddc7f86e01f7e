package main

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/process/memory"
	"github.com/cairn-sdn/cairn/lab/bench/peers/load"
	"github.com/cairn-sdn/cairn/lab/bench/peers/proxy"
	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
	"github.com/cairn-sdn/cairn/lab/drill/child"
)

// A child is this program with the arguments childWord, its role and its stage. A role is
// fleetRole, proxyRole or the name of a system.
const childWord, fleetRole, proxyRole = "child", "fleet", "proxy"

// fleetThreads keeps the fleets, which share their cores, from all looking for work on each of them.
const fleetThreads = 4

// fleetHeap is about what a fleet needs at the highest rates, garbage included.
const fleetHeap = 1 << 30

// order is a line to a fleet. With no field set it disconnects.
type order struct {
	Connect string
	Climbs  bool
	Prepare int
	Play    *load.Storm
}

// reply is a fleet's answer to an order. It is too long for a line, so it goes in a file.
type reply struct {
	load.Outcome
	Term  uint64
	Stuck bool
	Error string
}

func replyPath(s stage.Stage) string { return filepath.Join(s.Dir, fmt.Sprint("reply", s.Fleet)) }

func startChild(role string, s stage.Stage, name string, cpus []int, hear func([]byte)) (*child.Process, error) {
	text, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	return child.Start(child.Spec{Args: []string{childWord, role, string(text)}, Log: filepath.Join(s.Dir, name+".log"), CPUs: cpus, Hear: hear})
}

// runChild plays a role until standard input closes.
func runChild(role, text string) error {
	var s stage.Stage
	if err := json.Unmarshal([]byte(text), &s); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	if role == "cairn" {
		cores.KeepSpareThreads()
		go memory.Tune(ctx)
	} else {
		debug.SetGCPercent(400) // The others are given speed at the cost of memory.
	}
	if role == fleetRole {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), fleetThreads))
		child.ExpectHeap(fleetHeap)
		return runFleet(ctx, s)
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	if role == proxyRole {
		return proxy.Run(ctx, s)
	}
	if s.Profile != "" {
		defer child.AwaitProfile(s.Profile)()
	}
	return systems[role].node(ctx, s)
}

func runFleet(ctx context.Context, s stage.Stage) error {
	fleet, err := load.NewFleet(s)
	if err != nil {
		return err
	}
	for orders := json.NewDecoder(os.Stdin); orders.More(); fmt.Println("done") {
		var o order
		if err := orders.Decode(&o); err != nil {
			return err
		}
		file, err := os.Create(replyPath(s))
		if err != nil {
			return err
		}
		if err := errors.Join(gob.NewEncoder(file).Encode(obey(ctx, fleet, o)), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func obey(ctx context.Context, fleet *load.Fleet, o order) (r reply) {
	var err error
	switch {
	case o.Connect != "":
		err = fleet.Connect(ctx, systems[o.Connect].styleFor(o.Climbs))
	case o.Prepare > 0:
		fleet.Prepare(o.Prepare)
		r.Term = fleet.Term()
	case o.Play != nil:
		r.Outcome, err = fleet.Play(*o.Play)
		r.Term = fleet.Term()
	default:
		fleet.Disconnect()
	}
	if err != nil {
		r.Error, r.Stuck = err.Error(), errors.Is(err, load.ErrStuck)
	}
	return r
}
