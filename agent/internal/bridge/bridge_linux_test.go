package bridge

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The trials share one network, and each leaves it whole. In none may a datagram reach the port that the firewall bars.
func TestOnRealBridges(t *testing.T) {
	whole := newNetwork(t)
	for _, trial := range []struct {
		name string
		run  func(*network)
	}{
		{"the operator's bridge", operatorsBridge},
		{"another program's changes are undone", foreignChanges},
		{"a cut with no decision", failover},
		{"an agent's restart loses no packet", agentRestart},
		{"a restart of the database loses none", databaseRestart},
		{"a restart of the daemon needs no decision", daemonRestart},
		{"a restart of both keeps the neighbours", doubleRestart},
		{"a full table", fullTable},
		{"a filter that is lost", lostFilter},
		{"an appliance that is lost is not skipped", lostAppliance},
		{"a port that is replugged or released", replugging},
		{"a link with no room", narrowLink},
		{"a silent cut", silentCut},
	} {
		ok := t.Run(trial.name, func(t *testing.T) {
			if !t.Run("trial", func(t *testing.T) { trial.run(whole.in(t)) }) {
				return
			}
			if whole.in(t).awaitDelivery(); whole.barred.Load() > 0 {
				t.Errorf("%d datagrams have passed round the firewall", whole.barred.Load())
			}
		})
		if !ok {
			return
		}
	}
}

func operatorsBridge(n *network) {
	certified := func(out string) bool {
		return slices.ContainsFunc(slices.Collect(n.view.Load().Flows(n.id("a"))), func(f *pb.Flow) bool {
			return slices.ContainsFunc(f.Actions, func(a *pb.Action) bool { return a.GetOutput() == out })
		})
	}
	n.until("the flow that was there", func() bool { return certified("fw-twin") })
	// The move has left a drop for the service with no port. Once that hands its packets over, the filter lets one of two through.
	n.ofctl("a", "mod-flows br0 ip,nw_dst=10.0.9.0/24,actions=output:to-cairn")
	n.ofctl("b", "add-flow br0 in_port=to-cairn,actions=drop")
	n.until("the changed flow", func() bool { return certified("to-cairn") && n.status("handed-over").State != fabric.Stopped })
	const packet = "060000000001060000000002" + "0800" + "4500001c00000000401100000a0001020a000902" + "03e7%04x00080000"
	n.ofctl("b", "add-flow br0 priority=40000,in_port=to-cairn,udp,tp_dst=443,actions=drop")
	n.until("a packet to be handed over", func() bool {
		for _, port := range []int{barredPort, openPort} {
			n.ofctl("a", "packet-out br0 "+fmt.Sprintf("in_port=local,packet="+packet+",actions=table", port))
		}
		return !strings.Contains(n.ofctl("b", "dump-flows br0 udp,tp_dst=443"), "n_packets=0,")
	})
	if flows := n.ofctl("b", "dump-flows br0 in_port=to-cairn"); !strings.Contains(flows, "n_packets=0,") {
		n.Errorf("a barred packet has come:\n%s", flows)
	}
	n.ofctl("b", "add-flow br0 priority=40000,in_port=fw-twin,udp,tp_dst=7,actions=drop")
	n.until("the operator's own packet to cross two links by their twins", func() bool {
		n.ofctl("a", "packet-out br0 "+fmt.Sprintf("in_port=local,packet="+packet+",actions=output:fw-twin", 7))
		return !strings.Contains(n.ofctl("b", "dump-flows br0 udp,tp_dst=7"), "n_packets=0,")
	})
	n.ofctl("a", "del-flows br0 udp")
	n.until("the flow to go", func() bool { return !certified("fw-twin") })
}

func foreignChanges(n *network) {
	n.silence()
	for _, change := range []string{"add-flow cairn priority=65535,actions=normal", "del-flows cairn", "del-groups cairn", "del-meters cairn", "mod-flows cairn table=3,actions=drop"} {
		before := n.flows("a")
		n.ofctl("a", change)
		n.until("the undoing of "+change, func() bool {
			// A decision that was on its way may have added a backup.
			now := n.flows("a")
			return !slices.ContainsFunc(before, func(f string) bool { return !slices.Contains(now, f) }) && !strings.Contains(strings.Join(now, ""), "NORMAL")
		})
		n.awaitPackets()
	}
	meters := func() []string {
		return slices.Sorted(slices.Values(strings.Fields(n.ofctl("a", "dump-meters cairn"))))
	}
	right, link := meters(), n.agents["a"].look().Ports["fw"].Number
	for _, change := range []string{
		fmt.Sprintf("mod-meter cairn meter=%d,pktps,burst,bands=type=drop,rate=9000,burst_size=1000", link),
		fmt.Sprintf("mod-meter cairn meter=%d,pktps,burst,bands=type=drop,rate=2000,burst_size=1000,type=drop,rate=9,burst_size=9", link),
		"add-meter cairn meter=7,kbps,bands=type=drop,rate=1",
	} {
		n.ofctl("a", change)
		n.until("the undoing of "+change, func() bool { return slices.Equal(meters(), right) })
	}
	n.awaitCondition("a", segment.ForeignFlows, "", true)
	if log := must.Get(os.ReadFile(filepath.Join(n.Logs, "agent-a.log"))); !strings.Contains(string(log), "priority=65535") {
		n.Errorf("the foreign flow is not in the log:\n%s", log)
	}
}

func agentRestart(n *network) {
	n.silence()
	// A restart takes nothing out of the view, either.
	var stopped []fabric.Status
	n.inspect(func(v *view.View) {
		s, _ := v.Plan().Service("to-b")
		if status := fabric.New(v).Status(&s); status.State == fabric.Stopped {
			stopped = append(stopped, status)
		}
	})
	defer func() {
		if n.inspect(nil); len(stopped) > 0 {
			n.Errorf("the service is stopped in %d versions, as in %+v", len(stopped), stopped[0])
		}
	}()
	connections := func() string {
		all := must.Get(n.Bridges["fw"].Ask(n.Context(), "dpctl/dump-conntrack"))
		return regexp.MustCompile(".*dst=" + n.Hosts["b"].Address.String() + ",.*").FindString(all)
	}
	n.losingNothing(func() {
		for _, ends := range [][2]string{{"fw", "a"}, {"a", "fw"}} {
			name, far := ends[0], n.agents[ends[1]]
			token, tracked, rested := n.stance(name, ends[1]).In, connections(), far.rested.Load()
			must.Pass(n, n.agents[name].stop())
			n.until("the bridge's word of an orderly stop", func() bool {
				far.Send(name, nil)
				return far.rested.Load() > rested
			})
			r := n.start(name)
			n.until("a new token", func() bool {
				r.Send(ends[1], nil) // These hasten what comes with the keep-alives.
				far.Send(name, nil)
				s := n.stance(name, ends[1])
				return s.Open && s.In != token && s.Former == agent.Token{} && r.Status().Settled
			})
			if now := connections(); now != tracked || !strings.Contains(now, "dport=443") {
				n.Errorf("the firewall's connections were %q, and are %q", tracked, now)
			}
		}
	})
}

func databaseRestart(n *network) {
	n.losingNothing(func() {
		must.Pass(n, n.Bridges["a"].RestartDatabase())
		n.vsctl("a", "set Port host protected=false")
		n.until("the port to be protected again", func() bool { return n.run("a", "ovs-vsctl get Port host protected") == "true\n" })
	})
}

func daemonRestart(n *network) {
	n.silence()
	n.Bridges["b"].Crash()
	n.until("the link to be down", func() bool { return n.status("to-b").State == fabric.Stopped })
	must.Pass(n, n.Bridges["b"].Boot(n.Context()))
	n.awaitPackets()
}

// With no controller to ask, a gate opens only for the neighbour that its link remembers.
func doubleRestart(n *network) {
	neighbour := n.stance("b", "fw").Neighbour
	must.Pass(n, n.agents["b"].stop())
	n.Bridges["b"].Crash()
	must.Pass(n, n.Bridges["b"].Boot(n.Context()))
	w, a, err := completed(n.config("b", wire.NoBFD))
	must.Pass(n, err)
	alone := &lone{TB: n.T, rules: make(chan struct{}, 1<<8)}
	alone.serve(w.serve, a)
	gates := w.ports.Gates()
	alone.stop()
	if n.start("b"); neighbour == "" || !slices.Equal(gates, []agent.Gate{{Port: "fw", Neighbour: neighbour}}) {
		n.Errorf("the agent starts with the gates %v", gates)
	}
}

func fullTable(n *network) {
	n.silence()
	v := n.view.Load()
	service, _ := v.Plan().Service("to-b")
	reported := func() bool {
		_, _, has := fabric.New(n.view.Load()).Entry(fabric.IngressOf(&service))
		return has
	}
	n.vsctl("a", fmt.Sprintf("-- --id=@t create Flow_Table flow_limit=0 overflow_policy=refuse -- set Bridge cairn flow_tables:%d=@t", pipeline.Start))
	n.ofctl("a", "del-flows cairn")
	n.until("the rule to leave the view", func() bool { return !reported() })
	n.awaitCondition("a", segment.Forwards, "", true)
	n.awaitCondition("a", segment.TableFull, "", true)
	n.vsctl("a", "clear Bridge cairn flow_tables")
	n.until("the rule to come back", reported)
	n.awaitCondition("a", segment.TableFull, "", false)
	// It is reported only once it works.
	n.losingNothing(func() {})
}

func lostFilter(n *network) {
	for _, lose := range []func(){
		func() { n.ofctl("fw", "del-flows cairn-waypoint") },
		func() { n.vsctl("fw", "del-br cairn-waypoint") },
		// Tenants would share this zone.
		func() { n.ofctl("fw", "add-flow cairn-waypoint priority=1,tcp,actions=ct(commit,zone=5),in_port") },
	} {
		lose()
		n.awaitCondition("fw", segment.FilterLost, "", true)
		if n.crosses(100 * time.Millisecond) {
			n.Error("a datagram has passed with no filter")
		}
		n.until("the filter's bridge", func() bool {
			return n.Bridges["fw"].Exec(n.Context(), "ovs-ofctl del-flows cairn-waypoint") == nil
		})
		n.ofctl("fw", "add-flow cairn-waypoint "+firewall)
		n.awaitCondition("fw", segment.FilterLost, "", false)
		n.awaitPackets()
	}
}

func lostAppliance(n *network) {
	// The appliance is a cable.
	fw := n.Bridges["fw"]
	must.Pass(n, testbed.Wire(n.Context(), fw.Space, "out", fw.Space, "back"))
	must.Pass(n, fw.Plug(n.Context(), "out", "back"))
	must.Pass(n, n.at("fw").Adopt(n.Context(), "back", layout.Use{Role: layout.FromAppliance, Filtered: true}))
	n.awaitCondition("fw", segment.ApplianceCutOff, "", true)
	must.Pass(n, n.at("fw").Adopt(n.Context(), "out", layout.Use{Role: layout.ToAppliance}))
	n.awaitCondition("fw", segment.ApplianceCutOff, "", false)
	n.awaitPackets()
	n.vsctl("fw", fmt.Sprintf("wait-until Interface out mtu>=%d -- wait-until Interface back mtu>=%[1]d", pipeline.ApplianceMTU))
	n.vsctl("fw", "del-port out -- del-port back")
	n.awaitCondition("fw", segment.ApplianceCutOff, "out", true)
	if n.crosses(100 * time.Millisecond) {
		n.Error("a datagram has passed with no appliance")
	}
	must.Pass(n, errors.Join(n.at("fw").Release(n.Context(), "out"), n.at("fw").Release(n.Context(), "back")))
	// It may only be getting new cables.
	n.awaitCondition("fw", segment.ApplianceCutOff, "out", false)
	n.awaitCondition("fw", segment.ApplianceCutOff, "", true)
	if n.crosses(100 * time.Millisecond) {
		n.Error("a datagram has passed while the appliance had no ports")
	}
	must.Pass(n, n.at("fw").ForgoAppliance(n.Context()))
}

func replugging(n *network) {
	for _, remove := range []func(openflow.PortNumber){
		func(number openflow.PortNumber) {
			n.vsctl("b", "del-port host")
			n.vsctl("b", fmt.Sprintf("add-port cairn host -- set Interface host ofport_request=%d", number))
		},
		func(openflow.PortNumber) { must.Pass(n, n.at("b").Release(n.Context(), testbed.HostPort)) },
	} {
		number := n.agents["b"].look().Ports[testbed.HostPort].Number
		remove(number)
		n.awaitCondition("b", segment.PortMissing, testbed.HostPort, true)
		if flows := strings.Join(n.flows("b"), ""); n.crosses(100*time.Millisecond) || strings.Contains(flows, "in_port="+number.String()) {
			n.Errorf("the port still works, by:\n%s", flows)
		}
		must.Pass(n, n.at("b").Adopt(n.Context(), testbed.HostPort, layout.Use{Role: layout.Tenant}))
		n.awaitCondition("b", segment.PortMissing, testbed.HostPort, false)
		n.awaitPackets()
	}
	n.run("b", "ip link set dev host down")
	n.awaitCondition("b", segment.PortDark, testbed.HostPort, true)
	n.run("b", "ip link set dev host up")
}

func narrowLink(n *network) {
	probe := func(noRoom bool) {
		n.until("the probes", func() bool {
			n.agents["c"].Send("a", nil) // These hasten them, as they come with the keep-alives.
			n.agents["a"].Send("c", nil)
			return n.stance("a", "c").NoRoom == noRoom
		})
		n.awaitCondition("a", segment.NoRoom, "c", noRoom)
	}
	// This drops the frames that are longer than its burst.
	n.run("c", "tc qdisc add dev a root tbf rate 10mbit burst 1600 limit 100000")
	probe(true)
	n.until("the far end to send nothing there", func() bool { return n.stance("c", "a").Health == pipeline.Down })
	n.run("c", "tc qdisc del dev a root")
	probe(false)
}

func (n *network) awaitBackup() {
	n.until("a backup at a", func() bool {
		v := n.view.Load()
		f := fabric.New(v)
		direct := v.Adjacencies(n.id("a")).Wires[1].Own
		return len(n.status("to-b").Path) == 3 && f.OwnBackup(fabric.Crossing{Switch: n.id("a"), BackupKey: fabric.KeyOf(segment.Backup{Failed: direct})}) != nil
	})
}

func failover(n *network) {
	n.awaitBackup()
	n.silence()
	repair := must.Get(n.Cut(n.Context(), netfile.Port{Switch: "a", Name: "fw"}, testbed.Dark))
	n.until("the gate to shut", func() bool { return !n.stance("a", "fw").Open })
	n.awaitPackets()
	must.Pass(n, repair())
}

// silentCut leaves BFD running, so it comes last. The keep-alives would take ten seconds to shut the gate.
func silentCut(n *network) {
	for _, name := range []string{"a", "fw"} {
		must.Pass(n, n.agents[name].stop())
		n.startWith(name, 100*time.Millisecond)
	}
	n.awaitDelivery()
	n.awaitBackup()
	n.silence()
	n.until("BFD to be up", func() bool { return strings.Contains(n.run("a", "ovs-vsctl get Interface fw bfd_status"), " state=up") })
	// A bridge with no agent keeps its gates, so only BFD can turn the packets.
	n.until("the echoes to end", func() bool { return n.stance("a", "fw").Health == pipeline.Watched })
	must.Pass(n, n.agents["a"].stop())
	repair := must.Get(n.Cut(n.Context(), netfile.Port{Switch: "a", Name: "fw"}, testbed.OneWay))
	n.awaitPackets()
	must.Pass(n, repair())
	n.start("a")
}
