package main

import (
	"strings"
	"testing"
)

func TestLinesOnSimulatedSwitches(t *testing.T) {
	b := newBench(t, 0)
	// The cheap way from a to z has two parallel links.
	for name, text := range map[string]string{
		"switches": "name,region,role\na,r1,edge\nf,r2,firewall\nm,r3,core\nz,r3,edge\ns,r3,edge\n",
		"links":    "a,a_port,b,b_port,cost\na,9,f,1,1\na,10,f,2,1\nf,3,z,1,1\nf,4,m,1,5\nm,2,z,2,5\nz,3,s,1,1\n",
		"policies": "from_region,to_region,via_role\nr1,r3,firewall\n", "flows": "switch,priority,prefix,out_port\n", "queries": "src,dst\na,z\n",
		"events": "at_ms,event,switch,port,cost,priority,prefix\n",
	} {
		b.write("net/"+name+".csv", text)
	}
	up, await := b.start("up", "net", "--run", "run", "--controllers", "4")
	await("ready")
	defer b.interrupt(up)
	b.write("orders.csv", "name,prefix,from,from_port,from_vlan,to,to_port,to_vlan\nwhole,e-line,a,p,,z,p,\nvlan,e-line,a,q,7,s,q,7\nip,10.0.0.0/8,a,r,7,s,r,7\n")
	b.ctl(0, "service apply ~/orders.csv --wait --key ~/run/applications/lab.key")

	for _, name := range []string{"whole", "ip"} {
		b.ctl(0, "service ping lab/"+name+" -n 2", "2 sent, 2 received")
	}

	// The preview must name exactly those that the change then displaces.
	for displaced, service := range map[string]string{
		"whole": "10.0.0.0/8,a,z,from_port=p,from_vlan=5", "vlan": "e-line,a,z,from_port=q,to_port=x", "ip": "e-line,z,s,from_port=y,to_port=r,to_vlan=7",
	} {
		b.change(displaced, "--force --service "+displaced+","+service, "DISPLACED, so that they carry nothing: lab/"+displaced+"\n")
		if out := b.ctl(0, "service status lab/"+displaced+" --json --linearizable"); !strings.Contains(out, `"displaced"`) {
			t.Error(out)
		}
	}
}
