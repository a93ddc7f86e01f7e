package operate

import (
	"context"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
)

func (c *cluster) ServicesVia(_ context.Context, sw, port string, _ ...client.ReadOption) ([]*client.ServiceStatus, client.AsOf, error) {
	if c.via == nil {
		return nil, client.AsOf{}, nil
	}
	services, err := c.via(sw, port)
	return services, client.AsOf{Version: c.version}, err
}

// ducted has the links of the way through the firewall in the duct north, and with the direct link in the duct river.
func ducted(t *testing.T) *session {
	s := founded(t)
	s.says("cairnctl plan export ducts")
	s.says("write ducts/links.csv a,a_port,b,b_port,cost,duct w1,1,w2,1,1, w2,2,fw,1,10, fw,2,e2,2,10,river w2,3,e2,3,5,north;river w2,4,e2,4,5,north;river e1,1,e2,1,1,")
	s.change("--network ducts --service pay,10.0.0.0/8,e1,w1")
	return s
}

func TestADuctIsDrainedAndJudgedAsAWhole(t *testing.T) {
	s := ducted(t)
	s.refuses("cairnctl drain --duct river"+onCallKey, "their traffic: pay")
	s.refuses("cairnctl drain --duct nile"+onCallKey, `duct named "nile"`)
	s.refuses("cairnctl drain w2 --duct north"+onCallKey, "either a switch")
	s.refuses("cairnctl drain --duct="+onCallKey, "either a switch")
	s.refuses("cairnctl drain"+onCallKey, "either a switch")
	s.says("cairnctl drain --duct north"+onCallKey, "w2:3", "w2:4", "certified")
	if got := len(s.cluster.plan.Drains()); got != 2 {
		t.Errorf("there are %d drains", got)
	}
	s.says("cairnctl undrain --duct north"+onCallKey, "w2:3", "w2:4", "certified")
	s.says("cairnctl undrain --duct north"+onCallKey, "no drain of its own")
}

func TestADrainWaitsUntilNoServiceCrossesIt(t *testing.T) {
	s, looks := ducted(t), 0
	pay := []*client.ServiceStatus{{Name: "pay", From: "e1", To: "w1"}}
	s.cluster.via = func(_, port string) ([]*client.ServiceStatus, error) {
		if port == "4" {
			if looks++; looks < 3 {
				return pay, nil
			}
		}
		return nil, nil
	}
	if s.says("cairnctl drain --duct north --wait"+onCallKey, "The traffic has left"); looks != 3 {
		t.Errorf("it looked %d times", looks)
	}
	s.says("cairnctl undrain --duct north" + onCallKey)
	for want, trouble := range map[string]error{"NOT LEFT: pay": nil, "not known whether": client.ErrUnavailable} {
		s.says("cairnctl undrain w2 3" + onCallKey)
		s.cluster.via = func(string, string) ([]*client.ServiceStatus, error) { return pay, trouble }
		output, err := s.run("cairnctl drain w2 3 --wait --timeout 1s" + onCallKey)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(output, "The traffic has left") || len(s.cluster.plan.Drains()) != 1 {
			t.Errorf("got %q, %v", output, err)
		}
	}
	s.cluster.via = func(string, string) ([]*client.ServiceStatus, error) { return pay, nil }
	s.says("cairnctl drain e1 --force --wait --json"+onCallKey, `"clear": true`)
}

func (c *cluster) Conditions(ctx context.Context, sw string, _ ...client.ReadOption) (client.Conditions, client.AsOf, error) {
	all, asOf, err := c.AllConditions(ctx)
	return all[sw], asOf, err
}

func TestADrainIsNotCalledClearAtASwitchThatForwardsByItsOwnFlows(t *testing.T) {
	s := ducted(t)
	s.cluster.conditions = map[string]client.Conditions{"fw": {}}
	output, err := s.run("cairnctl drain w2 2 --wait" + onCallKey)
	if err == nil || !strings.Contains(err.Error(), "does not steer the packets of fw,") || strings.Contains(output, "The traffic has left") {
		t.Errorf("it said %q, and then %v", output, err)
	}
	s.says("cairnctl undrain w2 2" + onCallKey)
	s.says("cairnctl drain w2 3 --wait"+onCallKey, "The traffic has left")
}
