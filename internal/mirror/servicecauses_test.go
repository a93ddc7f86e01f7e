package mirror_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// drainHubUnder drains the last switch of pay, which then loses its rule.
func drainHubUnder(cluster *standin.Cluster) {
	cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: 1}, Until: cluster.Head.Header.Time + 1e9, Reason: "new line cards"}}})
	pay, _ := cluster.Head.View.Plan().Service("pay")
	cluster.DeleteEntry("w", fabric.IngressOf(&pay).Key)
}

func TestAHistoryGivesTheRealCause(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(*standin.Cluster)
		texts  []string
	}{
		"a drain": {drainHubUnder, []string{"down for", "\n    hub: the drain of hub until 2020-", ": new line cards\n"}},
		"a dead switch": {func(cluster *standin.Cluster) {
			for _, end := range [][2]string{{"fw", "1"}, {"e", "1"}, {"w", "2"}, {"w", "1"}} {
				cluster.PortDown(end[0], end[1])
			}
			cluster.LinkUp("w", "1", "hub", "1", 1)
		}, []string{"down for", "\n    hub: the switch is dead or cut off", "w signed", "cleared at hub: the switch is dead"}},
		"a new key": {func(cluster *standin.Cluster) {
			cluster.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "hub", Region: "west", Role: "core", Key: keys.Generate[keys.Switch]().Public().Bytes()}}})
		}, []string{"by w hub", "unknown for", "hub: the switch has not reported its rules since a recovery or its new key", "in all: down for 0s"}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, m := withPay(t)
			cluster.LayServices()
			cluster.Lay("pay", "1")
			since := now(cluster)
			c.befall(cluster)
			cluster.Publish(cluster.Pause(time.Second))
			cluster.Certify()
			m.says(cluster, "service history pay --since "+stamp(since)+" --until "+stamp(now(cluster)), c.texts...)
		})
	}
}

func TestTheHistoryOfNoServiceIsNotFound(t *testing.T) {
	cluster, m := withPay(t)
	cluster.LayServices()
	m.await(cluster.Head.Header.Version(), false)
	var last error
	for _, err := range m.ServiceHistory(t.Context(), "nosuch", now(cluster).Add(-time.Minute), now(cluster)) {
		last = err
	}
	if !errors.Is(last, client.ErrNotFound) {
		t.Errorf("got %v", last)
	}
}
