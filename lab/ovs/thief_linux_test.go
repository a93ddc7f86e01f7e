package ovs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// grant returns a function that puts services as a new application, whose scope is the whole network.
func (e *estate) grant(name string) (put func(rows ...string) error) {
	dir := e.t.TempDir()
	must.Get(e.cairnctl("keygen", "application", name, dir))
	e.replan("--add", filepath.Join(dir, name+".pub"), "--grant", name+",anywhere")
	return func(rows ...string) error {
		file := filepath.Join(dir, "services.csv")
		must.Pass(e.t, os.WriteFile(file, []byte("name,prefix,from,from_port,from_vlan,to,to_port,to_vlan\n"+strings.Join(rows, "\n")), 0o600))
		if out, err := e.cairnctl("service", "put", file, "--key", filepath.Join(dir, "application.key")); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
}

// The appliance at fw drops what is barred, and the filter at c drops IPv6.
func TestAThiefGetsNoPacketWhileThePolicyAndItsRolesChange(t *testing.T) {
	e := newEstate(t, small(t))
	e.addAppliance(firewall)
	e.filter("c", "ipv6,actions=drop")
	shop, thief := e.grant("shop"), e.grant("thief")
	must.Pass(t, shop("red,10.9.0.0/24,a,t1,100,b,t1,310", "red6,2001:db8:9::/64,a,t1,100,b,t1,310"))
	if err := thief("inject,10.9.0.0/24,a,t2,1,b,t1,310"); err == nil || !strings.Contains(err.Error(), "another owner's service uses the port") {
		t.Fatalf("a service into another owner's circuit gave %v", err)
	}
	must.Pass(t, thief(
		"own,10.9.0.0/24,a,t2,1,b,t2,1",
		"at-firewall,0.0.0.0/0,fw,,,a,t2,9", "after-appliance,10.9.0.0/24,fw,from,,a,t2,9", "on-link,10.9.0.0/24,fw,a,,a,t2,9",
		"at-filter,0.0.0.0/0,c,,,a,t2,9", "at-last,10.9.0.0/24,b,,,b,t2,9",
		"into-appliance,10.9.0.0/24,a,t2,2,fw,to,", "behind-appliance,10.9.0.0/24,a,t2,3,fw,from,", "into-link,10.9.0.0/24,a,t2,4,fw,b,",
		"into-filter,10.9.0.0/24,a,t2,5,fw,,",
	))
	if _, preview := e.draft("--service", "late,10.8.0.0/24,a,b,to_port=t2,to_vlan=1"); !slices.Equal(preview.Sharing, []string{"thief/own"}) {
		t.Errorf("the operators are told that they would share a circuit with %v", preview.Sharing)
	}

	red, own := probe{in: "a:t1:100", out: "b:t1:310"}, probe{in: "a:t2:1", out: "b:t2:1"}
	red6, no6 := probe{in: red.in, out: red.out, ipv6: true}, probe{in: red.in, ipv6: true}
	never := []probe{{in: red.in, barred: true}, {in: own.in, barred: true}, {in: "a:t2:2"}, {in: "a:t2:3"}, {in: "a:t2:4"}, {in: "a:t2:5"}}
	e.expect(append(never, red, red6, own)...)
	ctx, stop := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	var forbidden []int
	sending.Go(func() {
		for elapsed.Pause(ctx, 10*time.Millisecond) {
			e.send(red)
			forbidden = append(forbidden, e.send(never[len(forbidden)%len(never)]))
		}
	})
	defer func() {
		stop()
		sending.Wait()
		e.neverElsewhere(red, own)
		for i, number := range forbidden {
			if at := e.exits(number); at != "" {
				t.Errorf("%+v came out at %s", never[i%len(never)], at)
			}
		}
	}()
	for _, step := range []struct {
		flags string
		want  []probe
	}{
		{"--switch c,west,ids --policy west,east,firewall;ids", []probe{red, own, no6}},
		{"--switch c,west,firewall --switch fw,west,ids", []probe{red, own, no6}},
		{"--policy west,east,ids", []probe{red, own, red6}},
		{"--policy west,east,ids;firewall", []probe{red, own, no6}},
		{"--switch c,west,edge", []probe{{in: red.in}, {in: own.in}, no6}},
	} {
		t.Log(step.flags)
		e.replan(strings.Fields(step.flags)...)
		e.expect(step.want...)
	}
}
