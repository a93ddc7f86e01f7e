package operate

import (
	"context"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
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

func (c *cluster) PlannedServices(ctx context.Context, _ ...client.ReadOption) ([]*client.ServiceStatus, client.AsOf, error) {
	return c.ListServices(ctx, "")
}

func (c *cluster) ListServices(_ context.Context, application string, _ ...client.ReadOption) ([]*client.ServiceStatus, client.AsOf, error) {
	return slices.DeleteFunc(slices.Clone(c.laid), func(s *client.ServiceStatus) bool { return s.Application != application }), client.AsOf{}, nil
}

// Placed afresh, a would have the direct link. It lost that to b while it was down.
func TestSimulateAndADrainGoByThePathsThatTheServicesHave(t *testing.T) {
	s := founded(t)
	s.change("--capacity w2,3,100M --capacity fw,2,100M --service a,10.0.0.0/8,e2,w2,bandwidth=60M --service b,11.0.0.0/8,e2,w2,bandwidth=60M")
	s.cluster.laid = []*client.ServiceStatus{{Name: "a", Path: []string{"e2", "fw", "w2"}}, {Name: "b", Path: []string{"e2", "w2"}}}
	s.says("cairnctl simulate --each link", "link w2:3 - e2:3 leaves no room for 1: b\n")
	s.says("cairnctl drain w2 3 --dry-run", "STOPPED, for want of room: b\n")
	s.refuses("cairnctl drain w2 3"+onCallKey, "has room for b,")
	s.change("--service a,10.0.0.0/8,e2,w2,bandwidth=90M")
	s.cluster.laid[0] = &client.ServiceStatus{Name: "a", Path: []string{"e2", "w2"}, Reason: "not_raised"}
	s.cluster.down = append(s.cluster.down, netfile.Port{Switch: "fw", Name: "2"})
	s.says("cairnctl simulate", "NO ROOM NOW for their bandwidth: a\n")
}
