package layout_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var (
	twinnedLink = layout.Use{Role: layout.Link, Twin: true}
	sharing     = layout.Use{Role: layout.Tenant, Shared: []segment.VLAN{0}}
)

func (r *rig) exec(line string) string {
	r.Helper()
	return must.Get(r.bridge.Output(r.Context(), "%s", line))
}

func TestATwinSwitchesAsItsPortDid(t *testing.T) {
	r := newRig(t, "east", "red")
	const columns = " tag trunks cvlans vlan_mode protected other_config"
	r.vsctl("add-port br0 east trunks=10,11 -- add-port br0 red tag=7 cvlans=3 vlan_mode=dot1q-tunnel protected=true other_config:qinq-ethtype=802.1q")
	was := map[string]string{"east": r.vsctl("get Port east" + columns), "red": r.vsctl("get Port red" + columns)}
	r.adopt("east", twinnedLink)
	r.adopt("red", tenant)
	r.adopt("red", sharing)
	for range 2 {
		for name, want := range was {
			if got := r.vsctl("get Port " + layout.TwinName(name) + columns); got != want {
				t.Errorf("%s had %q, and its twin has %q", name, want, got)
			}
		}
		r.vsctl("del-port east-twin -- del-port red-twin")
		r.look()
	}
}

func TestATwinTakesNoNumberThatAnotherPortHasHad(t *testing.T) {
	r := newRig(t, "red", "blue", "office")
	r.vsctl("add-port br0 red -- set Interface red ofport_request=7 -- add-port br0 blue -- set Interface blue ofport_request=8")
	r.adopt("red", tenant)
	r.adopt("blue", tenant)
	r.vsctl("add-port br0 office -- set Interface office ofport_request=7")
	r.look()
	r.vsctl("del-port office")
	r.adopt("red", sharing)
	r.adopt("blue", sharing)
	if red, blue := r.vsctl("get Interface red-twin ofport"), r.vsctl("get Interface blue-twin ofport"); red == "7" || blue != "8" {
		t.Errorf("the twins have the numbers %s and %s", red, blue)
	}
}

func TestATwinIsLiveWhileItsPortIs(t *testing.T) {
	r := newRig(t, "east")
	r.exec("ip link set dev east up")
	r.adopt("east", twinnedLink)
	for _, state := range []string{"up", "down", "up"} {
		r.exec("ip link set dev east-far " + state)
		must.Await(t, "the twin is "+state, func() bool {
			r.look()
			_, twin, _ := strings.Cut(r.exec("ovs-ofctl -O OpenFlow14 dump-ports-desc br0"), "(east-twin)")
			twin, _, _ = strings.Cut(twin, "speed")
			return strings.Contains(twin, "LIVE") == (state == "up")
		})
	}
}

func TestTheOperatorsBridgeKeepsItsAddress(t *testing.T) {
	r := newRig(t, "east")
	r.exec("ip link set dev east address 00:00:5e:00:53:01")
	r.vsctl("add-port br0 east")
	was := r.vsctl("get Bridge br0 datapath_id")
	if r.adopt("east", twinnedLink); r.vsctl("get Bridge br0 datapath_id") != was || !strings.Contains(was, "5e005301") {
		t.Errorf("its datapath ID was %s, and is %s", was, r.vsctl("get Bridge br0 datapath_id"))
	}
}

func TestAnAdoptionThatWouldLoseASettingIsRefusedBeforeAnyChange(t *testing.T) {
	const mirror = "ovs-vsctl --id=@p get Port p -- --id=@m create Mirror name=m %s=@p -- add Bridge br0 mirrors @m"
	for why, c := range map[string]struct {
		setUp []string
		use   layout.Use
	}{
		"clear Interface p lldp":     {[]string{"ovs-vsctl set Interface p lldp:enable=true"}, tenant},
		"clear Interface p cfm_mpid": {[]string{"ovs-vsctl set Interface p cfm_mpid=5"}, tenant},
		"clear Interface p bfd":      {[]string{"ovs-vsctl set Interface p bfd:enable=true"}, layout.Use{Role: layout.Appliance}},
		"clear Port p lacp":          {[]string{"ovs-vsctl set Port p lacp=passive"}, tenant},
		"BFD session of yours":       {[]string{"ovs-vsctl set Interface p bfd:enable=true"}, twinnedLink},
		"the mirror":                 {[]string{fmt.Sprintf(mirror, "select_src_port")}, tenant},
		"no mirrors":                 {[]string{fmt.Sprintf(mirror, "output_port")}, twinnedLink},
		"spanning tree":              {[]string{"ovs-vsctl set Bridge br0 rstp_enable=true"}, twinnedLink},
		"a qdisc":                    {[]string{"tc qdisc add dev p root handle 1: htb"}, tenant},
		"would delete":               {[]string{"tc qdisc add dev p ingress"}, twinnedLink},
		"nomaster":                   {[]string{"ovs-vsctl del-port p", "ip link add name lan type bridge", "ip link set dev p master lan"}, tenant},
		"no-flood":                   {[]string{"ovs-ofctl mod-port br0 p no-flood"}, twinnedLink},
		"no-receive":                 {[]string{"ovs-ofctl mod-port br0 p no-receive"}, tenant},
		"options:key=flow":           {[]string{"ovs-vsctl set Interface p type=vxlan options:remote_ip=192.0.2.2 options:key=flow"}, tenant},
		"the type gtpu":              {[]string{"ovs-vsctl set Interface p type=gtpu options:remote_ip=192.0.2.2"}, tenant},
		"destroy its device": {[]string{
			"ovs-vsctl del-port p", "ip link del p", "ovs-vsctl add-port br0 p -- set Interface p type=internal", "ip address add 192.0.2.1/24 dev p",
		}, tenant},
	} {
		t.Run(why, func(t *testing.T) {
			r := newRig(t, "p")
			r.vsctl("add-port br0 p")
			for _, line := range c.setUp {
				r.exec(line)
			}
			if err := r.Adopt(t.Context(), "p", c.use); err == nil || !strings.Contains(err.Error(), why) || r.vsctl("list-br") != "br0" {
				t.Errorf("it gives %v, and leaves\n%s", err, r.vsctl("show"))
			}
		})
	}
}

func TestSettingsThatGoOnWorkingAreNoObstacle(t *testing.T) {
	r := newRig(t, "east", "red", "shut")
	r.vsctl("add-port br0 east -- set Interface east lldp:enable=true -- add-port br0 red lacp=off -- set Interface red lldp:enable=false mtu_request=1400" +
		" -- add-port br0 site -- set Interface site type=vxlan options:remote_ip=192.0.2.2 -- add-port br0 shut -- set Interface shut external_ids:cairn-shut=true")
	r.vsctl("set Port red qos=@q -- --id=@q create QoS type=linux-htb other-config:max-rate=1000000")
	r.exec("ovs-ofctl mod-port br0 shut no-receive") // As an adoption that was killed leaves it.
	r.adopt("east", twinnedLink)
	for _, name := range []string{"red", "site", "shut"} {
		if r.adopt(name, tenant).Number == 0 {
			t.Errorf("%s does not work", name)
		}
	}
}

func TestATenantsPortThatIsPluggedIntoAnotherBridgeCarriesNothing(t *testing.T) {
	r := newRig(t, "red")
	r.adopt("red", tenant)
	r.vsctl("del-port red -- add-port br0 red")
	if p := r.look().Ports["red"]; p.Number != 0 || r.vsctl("port-to-br red") != layout.Bridge {
		t.Errorf("it is %+v, in %s", p, r.vsctl("port-to-br red"))
	}
	must.Pass(t, r.Release(t.Context(), "red"))
	r.vsctl("add-port br0 red")
	if r.look(); r.vsctl("port-to-br red") != "br0" {
		t.Error("a released port is taken too")
	}
}

func TestNoFlowNamesANumberThatItsPortHasGivenUp(t *testing.T) {
	r := newRig(t, "red", "blue", "green")
	for _, name := range []string{"red", "blue", "green"} {
		n := r.adopt(name, tenant).Number
		for _, flow := range []string{"table=2,in_port=%d,actions=drop", "table=4,reg3=%[1]d,actions=output:%[1]d", "table=4,reg4=%[1]d,actions=load:%[1]d->reg1[0..15]"} {
			r.exec("ovs-ofctl add-flow cairn " + fmt.Sprintf(flow, n))
		}
	}
	must.Pass(t, r.Release(t.Context(), "red"))
	r.vsctl("del-port blue")
	r.adopt("blue", tenant)
	if left := r.exec("ovs-ofctl --no-stats dump-flows cairn"); strings.Count(left, "\n") != 3 {
		t.Errorf("only the flows of green should be left of\n%s", left)
	}
}
