package controller_test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// bareSwitch has no ports and no flows, and passes on the refusals that it gets.
type bareSwitch struct {
	agent.NopObserver
	refusals chan pb.RefusalReason
}

func (bareSwitch) Ports() []agent.Port       { return nil }
func (bareSwitch) Flows() iter.Seq[*pb.Flow] { return slices.Values([]*pb.Flow(nil)) }
func (bareSwitch) Send(string, []byte)       {}

func (s bareSwitch) Refused(_ agent.Controller, r *pb.ReportRefusal) {
	select {
	case s.refusals <- r.Reason:
	default:
	}
}

func TestRestartedHomesWithNoQuorumRefuseASwitchThatStarts(t *testing.T) {
	c := newCluster(t, 4)
	key := c.Switches[0]
	var homes []string
	for _, m := range reporter.Homes(c.Plan.Roster(), key.Public(), nil) {
		homes = append(homes, m.Name)
	}
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	c.stop(c.Names...)
	c.start(homes...)
	for _, name := range homes {
		c.AwaitStatus(name, func(s *pb.ServerStatus) bool { return s.Version > 0 })
	}

	sw := bareSwitch{refusals: make(chan pb.RefusalReason, 1)}
	a, err := agent.New(agent.Config{Key: key, Trust: c.Lineage(), Driver: sw, Observer: sw})
	c.must(err)
	c.Go(a.Run)
	select {
	case reason := <-sw.refusals:
		if reason != pb.RefusalReason_REFUSAL_REASON_STALE {
			t.Fatalf("it is refused as %v", reason)
		}
	case <-time.After(10 * time.Second):
		t.Error("its homes answer reads, and in 10 s have told the switch nothing")
	}
}
