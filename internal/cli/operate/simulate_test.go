package operate

import (
	"context"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestSimulateNamesWhatEachFailureWouldLose(t *testing.T) {
	s := founded(t)
	s.says("cairnctl simulate --json", `"failures": []`)
	s.change("--service a,10.0.0.0/8,e2,w2,diverse_from=b --service b,11.0.0.0/8,e2,w2,diverse_from=a --service dear,12.0.0.0/8,e1,w1,max_cost=1")
	s.cluster.switches = []*client.Switch{{Name: "fw", Absent: true}}
	s.says("cairnctl simulate", "switch e2 loses 2: a, b", "switch fw loses 1: b\n  either half of a diverse pair may be the one: a, b", "NO ROUTE NOW: dear", "take no new rules: fw")
	s.says("cairnctl simulate --each link --json", `"kind": "link"`, `"name": "`, `"lost": [`)
	s.refuses("cairnctl simulate --each link,port", `not "port"`)
	s.refuses("cairnctl simulate --each=", `not ""`)
}

// Two ways join e2 and w2, of which the dearer leads by fw. Each has room for one of the services.
func TestSimulateAndThePreviewsNameTheServicesThatFindNoRoom(t *testing.T) {
	s := founded(t)
	s.change("--capacity w2,3,100M --capacity fw,2,100M --service a,10.0.0.0/8,e2,w2,bandwidth=60M --service b,11.0.0.0/8,e2,w2,bandwidth=60M")
	s.says("cairnctl simulate --each link", "link w2:3 - e2:3 leaves no room for 1: a\n  until they are stopped, they overbook fw:2 - e2:2\n", "link w2:2 - fw:1 leaves no room for 1: b\n")
	s.says("cairnctl simulate --each link --json", `"lost": []`, `"no_room": [`, `"overbooked": [`)
	s.says("cairnctl drain w2 3 --dry-run", "OVERBOOKED: fw:2 - e2:2\n", "STOPPED, for want of room: a\n")
	s.refuses("cairnctl drain w2 3"+onCallKey, "no path that is left has room for a,")
	s.says("cairnctl plan draft lower --capacity fw,2,50M", "STOPPED, for want of room: b\n")
	s.says("cairnctl plan draft raise --service a,10.0.0.0/8,e2,w2,bandwidth=200M", "has room for their bandwidth: a\n")
	s.change("--service c,12.0.0.0/8,e2,w2,bandwidth=60M", "has room for their bandwidth: c\n")
	s.says("cairnctl simulate", "NO ROOM NOW for their bandwidth: c\n")
	s.change("--capacity fw,2,200M")
	s.says("cairnctl drain w2 3"+onCallKey, "certified")
}

// Tables has the controllers place the services of each plan beside those of the plans that were read before. Every link is up.
func (c *cluster) Tables(ctx context.Context, _ ...client.ReadOption) (*view.View, error) {
	if c.tables == nil {
		tree := view.Genesis(c.plan).Tree().Edit()
		tree.Put(fact.RulesKey(), []byte{byte(c.plan.Rules())})
		for sw := range ident.Switch(c.plan.NumSwitches()) {
			tree.Put(fact.AppendStreamKey(nil, sw), (&fact.Stream{Generation: 1}).Append(nil))
			forwards := segment.Condition{Kind: segment.Forwards}.Entry()
			tree.Put(fact.AppendEntryKey(nil, sw, forwards.Key), fact.AppendDate(fact.AppendFlow(nil, forwards.Flow()), 1))
			for _, id := range c.plan.LinksOf(sw) {
				w, first := c.plan.Link(id).From(sw), fact.Counter{Generation: 1, N: 1}
				up := fact.Port{End: fact.End{Switch: sw, Name: w.Port, Counter: first}, Cost: w.Floor, PlanCost: true, Peer: fact.End{Switch: w.Peer, Name: w.PeerPort, Counter: first}}
				tree.Put(fact.AppendPortKey(nil, sw, w.Port), up.Append(nil))
			}
		}
		c.tables = must.Get(view.FromTree(tree.Commit(), c.version, c.plan.Founded(), nil))
	}
	sketch := c.tables.Sketch(c.tables.Time() + time.Minute.Microseconds())
	sketch.Replan(c.plan)
	rested, _, err := paths.NewRehearsal(sketch.Finish()).Rest(ctx)
	if err == nil {
		c.tables = rested.At(c.version, rested.Time()+time.Minute.Microseconds())
	}
	return c.tables, err
}

// Placed afresh, a would have the direct link. It left that to b when it was raised.
func TestSimulateADrainAndAPreviewGoByThePathsThatTheServicesHave(t *testing.T) {
	s := founded(t)
	s.change("--capacity w2,3,100M --capacity fw,2,100M --service a,10.0.0.0/8,e2,w2,bandwidth=10M --service b,11.0.0.0/8,e2,w2,bandwidth=70M")
	s.change("--service a,10.0.0.0/8,e2,w2,bandwidth=80M")
	s.says("cairnctl simulate --each link", "link w2:3 - e2:3 leaves no room for 1: b\n")
	s.says("cairnctl drain w2 3 --dry-run", "STOPPED, for want of room: b\n")
	s.refuses("cairnctl drain w2 3"+onCallKey, "has room for b,")
	s.says("cairnctl plan draft unwire --unwire fw,2", "STOPPED, for want of room: a\n")
	s.says("cairnctl plan check unwire", "STOPPED, for want of room: a\n")
	s.says("cairnctl plan draft later --after unwire --capacity w2,3,50M", "NOT KNOWN with no connection")
	s.change("--service a,10.0.0.0/8,e2,w2,bandwidth=110M")
	s.says("cairnctl simulate", "NO ROOM NOW for their bandwidth: a\n")
}
