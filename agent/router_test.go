package agent_test

import (
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// router takes the last step of each decision, and keeps what it was last given.
type router struct {
	tokenFence
	installed   atomic.Pointer[[]*pb.Flow]
	adjacencies atomic.Pointer[map[agent.Adjacency][]string]
}

func (*router) Choose(c *pb.RuleChange) (set, remove []*pb.Flow) { return c.Set[len(c.Set)-1:], nil }
func (r *router) Install(set, _ []*pb.Flow)                      { r.installed.Store(&set) }
func (r *router) SetAdjacencies(a map[agent.Adjacency][]string)  { r.adjacencies.Store(&a) }

func TestARouterGetsItsAdjacenciesAndJustTheStepsThatItChooses(t *testing.T) {
	r, driver := newRing(t, 3, 1, 1), new(router)
	r.keepAlive, r.boxes[0].installer = agent.MaxKeepAlive, driver
	r.start()
	must.Await(t, "the adjacencies", func() bool { return driver.adjacencies.Load() != nil })
	if got := *driver.adjacencies.Load(); !reflect.DeepEqual(got, map[agent.Adjacency][]string{1: {"+1"}, 2: {"-1"}}) {
		t.Errorf("its adjacencies are %v", got)
	}
	// By what has been reported, the agent itself would take only the first.
	steps := []segment.Step{{Entry: segment.Backup{Failed: 1, Hops: segment.Hops{2}}.Entry()}, {Entry: segment.Backup{Failed: 2, Hops: segment.Hops{1}}.Entry(), Expect: 7}}
	must.Await(t, "the decision", func() bool {
		r.seal(0, segment.Change(r.View().Position(0).Boot, steps), 3)
		return driver.installed.Load() != nil
	})
	set := *driver.installed.Load()
	if e, _ := segment.EntryOf(set[0]); len(set) != 1 || e != steps[1].Entry {
		t.Errorf("it is to install %v", set)
	}
}
