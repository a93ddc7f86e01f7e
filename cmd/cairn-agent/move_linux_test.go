package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// site is the firewall a of a network of two, with spare ports and no agent.
type site struct {
	*testing.T
	*fleet.Fleet
	bridge *testbed.Bridge
	config string
}

func newSite(t *testing.T) *site {
	testbed.Require(t)
	bed := must.Get(fleet.New(t.Context(), fleet.Options{Reporting: []string{"a", "b"}, Options: testbed.Options{Controllers: 4, Logs: t.TempDir(), Network: &netfile.Network{
		Switches: []netfile.Switch{{Name: "a", Region: "west", Role: netfile.Firewall}, {Name: "b", Region: "east", Role: netfile.Edge}},
		Links:    []netfile.Link{{A: "a", APort: "eth1", B: "b", BPort: "eth1", Cost: 3}},
		Policies: []netfile.Policy{{FromRegion: "west", ToRegion: "east", Via: netfile.Firewall}},
		Services: []netfile.Service{{Name: "bare", Prefix: netip.MustParsePrefix("10.2.0.0/24"), From: "a", To: "b"}},
	}}}))
	t.Cleanup(func() { must.Pass(t, bed.Close()) })
	s := &site{t, bed, bed.Bridges["a"], filepath.Join(bed.Home(), "a.toml")}
	must.Pass(t, errors.Join(bed.StopAgent("a"), testbed.Wire(t.Context(), s.bridge.Space, "red", s.bridge.Space, "own"), s.bridge.Plug(t.Context(), "red", "own")))
	must.Pass(t, os.WriteFile(s.config, fmt.Appendf(nil, "name = 'a'\nkey = %q\nsocket = %q\nstate = 'state'\n", install.SwitchKeyPath(bed.Home(), "a"), s.bridge.Socket()), 0o600))
	return s
}

func (s *site) run(line string) (string, error) {
	return run(s.Context(), append(strings.Fields(line), "--config", s.config)...)
}

func (s *site) refuses(line, cause string) {
	s.Helper()
	if out, err := s.run(line); err == nil || !strings.Contains(err.Error(), cause) {
		s.Errorf("%s gives %v, not %q\n%s", line, err, cause, out)
	}
}

// moveFiles returns the folder in which the desk has written them.
func (s *site) moveFiles(switches ...string) string {
	dir := filepath.Join(s.TempDir(), "moves")
	must.Get(s.Cairnctl(s.Context(), append([]string{"upgrade", "switches", dir}, switches...)...))
	return dir
}

func (s *site) ports() map[string]portJSON {
	var list struct{ Ports []portJSON }
	must.Pass(s, json.Unmarshal([]byte(must.Get(s.run("port list --json"))), &list))
	ports := map[string]portJSON{}
	for _, p := range list.Ports {
		ports[p.Name] = p
	}
	return ports
}

func TestAMoveTakesTheApplicationsServicesTooAndWaitsForTheOldAgent(t *testing.T) {
	s, ctx, dir := newSite(t), t.Context(), t.TempDir()
	must.Get(s.Cairnctl(ctx, "keygen", "application", "shop", dir))
	must.Get(s.Draft(ctx, filepath.Join(dir, "change"), "--add", filepath.Join(dir, "shop.pub"), "--grant", "shop,anywhere"))
	must.Get(s.Cairnctl(ctx, "plan", "apply", filepath.Join(dir, "change")))
	file := filepath.Join(dir, "services.csv")
	must.Pass(t, os.WriteFile(file, []byte("name,prefix,from,from_port,to,to_port\nback,10.1.0.0/24,b,eth9,a,red\ngone,10.3.0.0/24,b,eth9,a,blue\n"), 0o600))
	must.Get(s.Cairnctl(ctx, "service", "put", file, "--key", filepath.Join(dir, "application.key")))
	must.Pass(t, s.bridge.AddFlow(ctx, "cookie=0xca12000000000001,priority=60400,ip,actions=drop"))
	files := s.moveFiles()
	move := "move " + filepath.Join(files, "a.json")
	if text := string(must.Get(os.ReadFile(filepath.Join(files, "a.json")))); strings.Contains(text, "eth9") {
		t.Errorf("a's file names b's port:\n%s", text)
	}

	conf := must.Get(config.LoadAgent(s.config))
	stopOldAgent := must.Get(lockKey(conf.KeyPath, conf.Key))
	s.refuses(move, "agent is running")
	var report moveReport
	must.Pass(t, json.Unmarshal([]byte(must.Get(s.run(move+" --dry-run --json"))), &report))
	stopOldAgent()
	var stranded []string
	for _, service := range report.Stranded {
		stranded = append(stranded, service.Service)
	}
	if !slices.Equal(stranded, []string{"bare", "shop/gone", "bare"}) || len(report.Ports) != 2 || report.OldFlows != 1 || !report.Filters || len(s.ports()) > 0 {
		t.Fatalf("the dry run gives %+v, and leaves %v", report, s.ports())
	}
	s.refuses("", "cairn-agent move")

	t.Log(must.Get(s.run(move)))
	if ports := s.ports(); ports["red"].Role != ovs.Tenant || ports["eth1"].Twin != "eth1-twin" || len(ports) != 2 {
		t.Errorf("the ports are %v", ports)
	}
	// What the administrator has done since outlasts a second move.
	must.Pass(t, s.bridge.Exec(ctx, "%s", strings.ReplaceAll(report.HandOvers[0], "'", "")))
	must.Get(s.run("port adopt red --role tenant --shared 9"))
	must.Get(s.run(move))
	if flows := must.Get(s.bridge.Flows(ctx, "--no-stats dump-flows br0")); strings.Count(flows, "\n") != 1 || strings.Contains(flows, "drop") || len(s.ports()["red"].Shared) != 1 {
		t.Errorf("it leaves the ports %v, and the flows\n%s", s.ports(), flows)
	}

	stop := testbed.Background(func(ctx context.Context) error {
		_, err := run(ctx, "--config", s.config)
		return err
	})
	must.Pass(t, errors.Join(testbed.Until(ctx, func() error {
		sw, _, err := s.Client.Switch(ctx, "a")
		if err == nil && (sw.Boot != 2 || !sw.Links[0].Usable) {
			err = fmt.Errorf("the switch is %v", sw)
		}
		return err
	}), stop()))
}

// unmoved gives the site an old agent's flow, and some of the operator's.
func (s *site) unmoved(flows ...string) {
	for _, flow := range append(flows, "cookie=0xca12000000000001,priority=60400,ip,actions=drop") {
		must.Pass(s, s.bridge.AddFlow(s.Context(), "%s", flow))
	}
}

func TestAMoveRefusesAFileThatIsWrongOrOutOfDate(t *testing.T) {
	s := newSite(t)
	s.unmoved()
	dir := s.moveFiles()
	file, early := filepath.Join(dir, "a.json"), filepath.Join(dir, "early.json")
	for cause, args := range map[string][]string{"already exists": {dir}, `no switch "c"`: {dir + "2", "a", "c"}} {
		if out, err := s.Cairnctl(t.Context(), append([]string{"upgrade", "switches"}, args...)...); !strings.Contains(fmt.Sprint(out, err), cause) || err == nil {
			t.Errorf("%v gives %v, not %q", args, err, cause)
		}
	}
	must.Pass(t, os.WriteFile(early, bytes.Replace(must.Get(os.ReadFile(file)), []byte("true"), []byte("false"), 1), 0o600))
	if out := must.Get(s.run("move --dry-run " + early)); !strings.Contains(out, "cannot be made yet") {
		t.Errorf("the dry run says\n%s", out)
	}
	// The old agent had the file's service, a later one, and an entry that only drops.
	for _, entry := range []string{`10.2.0.0/24 1 \"\" 0 0`, `10.5.0.0/24 2 \"red\" 0 1`, `0.0.0.0/0 0 \"red\" 0 0`} {
		must.Pass(t, s.bridge.Configure(t.Context(), `set Open_vSwitch . external_ids:"cairn-shuts-br0/%s"=""`, strings.ReplaceAll(entry, " ", `\u0020`)))
	}
	for args, cause := range map[string]string{
		"": "upgrade switches", filepath.Join(dir, "b.json"): `for the switch "b"`, s.config: "is not as", early: "finalize",
		file: "out of date", file + " --force": "out of date", file + " --dry-run": "--removed 10.5.0.0/24",
		file + " --removed 10.6.0.0/24": "out of date", file + " --removed red": "takes prefixes",
	} {
		s.refuses("move "+args, cause)
	}
	if len(s.ports()) > 0 {
		t.Fatalf("it has adopted %v", s.ports())
	}
	if must.Get(s.run("move --removed 10.5.0.0/24 " + file)); len(s.ports()) != 1 {
		t.Errorf("the ports are %v", s.ports())
	}
}

func TestNoPortIsAdoptedBeforeTheMove(t *testing.T) {
	s := newSite(t)
	s.unmoved()
	s.refuses("port adopt red --role tenant", "cairn-agent move")
	if bridges := must.Get(s.bridge.Output(t.Context(), "ovs-vsctl list-br")); strings.TrimSpace(bridges) != "br0" {
		t.Errorf("it leaves the bridges %s", bridges)
	}
}

func TestAMoveDoesNotLiftTheFilterOfTheOperatorsTrafficUnasked(t *testing.T) {
	s := newSite(t)
	s.unmoved("priority=1,in_port=own,actions=output:eth1", "table=250,ip,nw_src=10.9.0.66,actions=drop")
	move := "move " + filepath.Join(s.moveFiles("a"), "a.json")
	if out := must.Get(s.run(move + " --dry-run")); !strings.Contains(out, "will be refused, since table 250") {
		t.Errorf("the dry run says\n%s", out)
	}
	if s.refuses(move, "table 250"); len(s.ports()) > 0 {
		t.Fatalf("it has adopted %v", s.ports())
	}
	must.Get(s.run(move + " --force"))
	if must.Get(s.run(move)); len(s.ports()) == 0 {
		t.Error("the switch is not moved")
	}
}

func TestTheCommandsForPorts(t *testing.T) {
	s := newSite(t)
	for line, cause := range map[string]string{
		"port adopt red": `"role" not set`, "port adopt red --role host": "not a port's role", "port adopt absent --role link": "absent cannot be adopted",
		"port adopt red --role link --filtered": "is filtered", "port adopt red --role tenant --shared ten": "numbers of VLANs",
		"port release": "name the ports", "port release red": "not adopted", "hand-over": `"filtered" not set`, "port frobnicate": "unknown command",
	} {
		s.refuses(line, cause)
	}
	for _, step := range []struct {
		flags    string
		filtered bool
		shared   int
	}{{"--filtered --shared 9,0,9", true, 2}, {"", true, 2}, {"--filtered=false", false, 2}, {"--shared=", false, 0}} {
		must.Get(s.run("port adopt red --role tenant " + step.flags))
		if red := s.ports()["red"]; red.Filtered != step.filtered || len(red.Shared) != step.shared || red.Number == 0 {
			t.Errorf("%q leaves %+v", step.flags, red)
		}
	}
	must.Get(s.run("port adopt own --role appliance"))
	s.refuses("port release --no-appliance", "still has the port own")
	if out := must.Get(s.run("port release own red")); !strings.Contains(out, "drops all") || len(s.ports()) > 0 {
		t.Errorf("it says %q, and leaves %v", out, s.ports())
	}
	must.Get(s.run("port release --no-appliance"))
	must.Get(s.run("hand-over --filtered=true"))
	if out := must.Get(s.run("port list")); strings.Contains(out, "drops all") || !strings.Contains(out, "hand-over  yes") {
		t.Errorf("the list is\n%s", out)
	}
}
