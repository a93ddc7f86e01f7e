package reporter_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// earlySwitch starts a switch with a flow and some entries, in a cluster whose upgrade is not finalized.
func earlySwitch(t *testing.T, installs bool, entries []string) *node {
	w := newWorld(t, 1, 1)
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "s0", Region: "r", Role: netfile.Core}}}
	w.Notary = notary.New(must.Get(bootstrap.New(network, bootstrap.Options{N: 7, Seed: 1, Rules: evidence.Rules3})), w.now)
	n := w.newNode(0)
	w.nodes[0], n.installs = n, installs
	n.fill(0, 1, "east")
	for _, key := range entries {
		n.flows[key] = evidence.EntryFlow(key, "")
	}
	n.start()
	w.run(20 * time.Second)
	return n
}

// wantEntries checks the switch's entries in the view. The placeholder for those that it has not kept is "?".
func (n *node) wantEntries(when string, want ...string) {
	n.world.Helper()
	var got []string
	for f := range n.world.View().Flows(n.id) {
		if key, _, isEntry := evidence.EntryOf(f); isEntry {
			got = append(got, string(key))
		} else if f.Table == evidence.MaxTable {
			got = append(got, "?")
		}
	}
	if !slices.Equal(got, want) {
		n.world.Errorf("%s, the view has the entries %q, and not %q", when, got, want)
	}
}

func (w *world) finalize() {
	must.Pass(w, w.Change(&pb.PlanEdit{Rules: uint32(evidence.Rules4)}))
	w.run(7 * time.Second)
}

func TestEntriesFromBeforeTheFinalizingAreReportedAgain(t *testing.T) {
	for _, c := range []struct {
		installs bool
		entries  []string
	}{{true, []string{"a", "b"}}, {false, []string{"a", "b"}}, {false, []string{"a"}}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			n := earlySwitch(t, c.installs, c.entries)
			w, backup := n.world, n.world.View()
			n.wantEntries("at first", "?")
			w.finalize()
			n.wantEntries("once finalized", c.entries...)

			w.Recover(w.now, backup)
			w.run(time.Minute)
			n.wantEntries("after a recovery", "?")
			w.finalize()
			n.wantEntries("once finalized again", c.entries...)
		})
	}
}

// The agent may be away at the finalizing, and then only the placeholder tells readers that they have not seen everything.
func TestTheViewShowsThatItLacksEntriesWhateverIsRemoved(t *testing.T) {
	for _, installs := range []bool{false, true} {
		n := earlySwitch(t, installs, []string{"a", "b", "c"})
		w := n.world
		n.do(func(m *reporter.Machine) { m.DeleteFlow(w.now, must.Get(reporter.NewFlow(n.flows["b"])), 0) })
		delete(n.flows, "b")
		w.run(time.Second)
		n.wantEntries("after a removal", "?")
		n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
		w.run(time.Second)
		n.wantEntries("after a survey", "?")
		n.stop()
		w.finalize()
		n.wantEntries("with no agent", "?")
		n.start()
		w.run(5 * time.Second)
		n.wantEntries("with the agent back", "a", "c")
	}
}
