package mirror_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A leader may date a block up to 10 s ahead, and the next leader then goes back.
func TestAServicesHistoryAddsUpToItsSpanWhenBlockTimeGoesBack(t *testing.T) {
	const ahead = 9 * time.Second
	cluster, m := withPay(t)
	cluster.LayServices()
	cluster.Lay("pay", "1")
	since := now(cluster)
	cluster.Publish(cluster.Pause(ahead))
	cluster.PortDown("hub", "1")
	cluster.Publish(cluster.Pause(-ahead))
	cluster.LinkUp("w", "1", "hub", "1", 1)
	cluster.Publish(cluster.Pause(2 * ahead))
	m.await(cluster.Head.Header.Version(), false)

	end, states := since, []string{}
	for c, err := range m.ServiceHistory(t.Context(), "pay", since, now(cluster)) {
		if must.Pass(t, err); !c.Time.AsTime().Equal(end) {
			t.Errorf("the change before ended at %v, and the next is %v", end, c)
		}
		end, states = end.Add(c.Length.AsDuration()), append(states, c.State)
	}
	if !end.Equal(now(cluster)) || len(states) != 3 || states[1] != "down" {
		t.Errorf("the states %q end at %v, and the span at %v", states, end, now(cluster))
	}
}
