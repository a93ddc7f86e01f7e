package operate

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

const onCallKey = " --key run/operators/oncall.key"

// founded founds a cluster for testdata/net.
func founded(t *testing.T) *session {
	net := must.Get(filepath.Abs("testdata/net"))
	t.Chdir(t.TempDir())
	must.Pass(t, os.CopyFS("net", os.DirFS(net)))
	s := &session{t: t, seen: map[string][]string{}}
	s.says("cairnctl init net run")
	return s
}

func (s *session) says(line string, wants ...string) {
	s.t.Helper()
	output, err := s.run(line)
	if err != nil {
		s.t.Fatalf("%s: %v", line, err)
	}
	s.holds(line, output, wants)
}

func (s *session) refuses(line string, wants ...string) {
	s.t.Helper()
	version := s.cluster.version
	output, err := s.run(line)
	if err == nil || s.cluster.version != version {
		s.t.Fatalf("%s was not refused: %v\n%s", line, err, output)
	}
	s.holds(line, err.Error(), wants)
}

func (s *session) holds(line, text string, wants []string) {
	s.t.Helper()
	for _, want := range wants {
		if !strings.Contains(text, want) {
			s.t.Errorf("%s: want %q in\n%s", line, want, text)
		}
	}
}

// signed drafts and signs a change, and returns its file.
func (s *session) signed(flags string, wants ...string) string {
	s.t.Helper()
	file := filepath.Join(s.t.TempDir(), "change")
	s.says("cairnctl plan draft "+file+" "+flags, wants...)
	for i := range 2 {
		s.says(fmt.Sprintf("cairnctl plan sign %s --key run/operators/operator%d.key", file, i+1))
	}
	return file
}

func (s *session) change(flags string, wants ...string) {
	s.t.Helper()
	s.says("cairnctl plan apply " + s.signed(flags, wants...))
}

const linksWithFloor = "write edited/links.csv a,a_port,b,b_port,cost w1,1,w2,1,%d w2,2,fw,1,10 fw,2,e2,2,10 w2,3,e2,3,5 e1,1,e2,1,%d"

func TestAStaleExportCannotUndoNewerChanges(t *testing.T) {
	for flags, cause := range map[string]string{
		"--policy east,west,firewall":    "the policy from east to west",
		"--remove-policy west,east":      "the policy from west to east",
		"--switch e1,middle,edge":        "the switch e1",
		"--wire w2,3,e2,3,6":             "the link e2:3 - w2:3",
		"--unwire w2,3":                  "the link e2:3 - w2:3",
		"--service web,10.0.0.0/8,w1,e1": "the service web",
	} {
		t.Run(cause, func(t *testing.T) {
			s := founded(t)
			s.says("cairnctl plan export edited")
			s.change(flags)
			s.says(fmt.Sprintf(linksWithFloor, 2, 1))
			s.refuses("cairnctl plan draft x --network edited", "since edited was exported", cause, "--force")
			s.says("cairnctl plan draft x --network edited --force", "floor 1 -> 2")
		})
	}
}

func TestAnExportServesForChangeAfterChange(t *testing.T) {
	s := founded(t)
	s.says("cairnctl plan export edited")
	s.change("--rate 4000")
	s.says(fmt.Sprintf(linksWithFloor, 2, 1))
	s.change("--network edited")
	s.says(fmt.Sprintf(linksWithFloor, 2, 3))
	s.change("--network edited", "floor 1 -> 3")
}

func TestAFolderOfUnknownAgeCannotLiftAPolicy(t *testing.T) {
	s := founded(t)
	s.change("--policy east,west,firewall")
	s.refuses("cairnctl plan draft x --network net", "remove the policy from east to west", "--force")
	s.change("--network net --remove-policy east,west", "- policy from east to west")
	s.change("--switch fw,east,firewall")
	s.refuses("cairnctl plan draft x --network net", `move fw out of the region "east"`)
	s.change("--network net --switch fw,middle,firewall")
	s.change("--switch w2,west,core --policy west,east,core")
	s.refuses("cairnctl plan draft x --network net", "send the policy from west to east via firewall")
}

func TestAPolicyThatCameBackIsNotRemovedAgainUnasked(t *testing.T) {
	s := founded(t)
	s.change("--rate 4000")
	s.says("cairnctl plan export edited")
	s.says("write edited/policies.csv from_region,to_region,via_role")
	s.change("--network edited", "- policy from west to east")
	s.change("--policy west,east,firewall")
	s.refuses("cairnctl plan draft x --network edited", "remove the policy from west to east")
}

func TestADrainThatLosesRoutesIsRefused(t *testing.T) {
	s := founded(t)
	s.refuses("cairnctl drain fw"+onCallKey, "4 routes", "no firewall in reach", "from west to east", "--force")
	s.refuses("cairnctl drain w1 1"+onCallKey, "8 routes", "cuts w1 off")
	s.refuses("cairnctl drain e2"+onCallKey, "6 routes", "cuts e1 off")
	s.says("cairnctl drain fw --dry-run", "would be refused", "no firewall in reach")
	s.says("cairnctl drain w1"+onCallKey, "certified") // Only its own routes go.
	s.says("cairnctl undrain w1" + onCallKey)
	s.says("cairnctl drain fw 1"+onCallKey, "certified")
	s.refuses("cairnctl drain fw 2"+onCallKey, "cuts fw off", "no firewall in reach")
	s.says("cairnctl drain fw 2 --force"+onCallKey, "certified")
}

func TestADrainIsNotDatedByAWrongClock(t *testing.T) {
	s := founded(t)
	for _, s.cluster.skew = range []time.Duration{24 * time.Hour, -time.Hour} {
		s.refuses("cairnctl drain fw 1"+onCallKey, "the cluster's time is", "--force")
	}
}

func TestADrainIsJudgedOnTheLinksThatAreUp(t *testing.T) {
	s := founded(t)
	s.says("down fw 1")
	s.refuses("cairnctl drain fw 2"+onCallKey, "no firewall in reach", "links that are up")
}

func TestADrainIsJudgedForAllOfItsTime(t *testing.T) {
	s := founded(t)
	s.says("cairnctl drain w1 --for 1m" + onCallKey)
	s.refuses("cairnctl drain w1 1 --for 1h"+onCallKey, "cuts w1 off")
}

func TestAShorterDrainDoesNotEndALongerOne(t *testing.T) {
	s := founded(t)
	s.says("cairnctl drain w2 3 --for 4h --reason optics" + onCallKey)
	s.refuses("cairnctl drain e2 3 --for 1m"+onCallKey, "w2:3 - e2:3 until", "optics", "--force")
	s.says("cairnctl drain e2 3 --for 5h"+onCallKey, "optics")
	s.says("cairnctl drain e2 3 --for 1m --force"+onCallKey, "certified")
}

func TestARewireDoesNotEndADrain(t *testing.T) {
	const rewire = "--unwire w2,3 --wire w2,4,e2,3,5"
	s := founded(t)
	early := s.signed(rewire)
	s.says("cairnctl drain w2 3 --reason optics" + onCallKey)
	s.refuses("cairnctl plan apply "+early, "e2:3", "optics", "end the drain first")
	s.refuses("cairnctl plan draft x "+rewire, "e2:3", "optics", "--force")
	s.change("--wire w2,3,e2,3,6") // A new floor keeps the drain.
	s.change("--unwire w2,3 --wire w2,3,e2,4,5")
	s.says("cairnctl plan show", "drain w2:3 - e2:4")
	s.change("--unwire w2,3 --wire w2,5,e2,4,5 --force", "- drain w2:3 - e2:4")
}

func TestARegionThatNearlyMatchesAPolicysIsRefused(t *testing.T) {
	s := founded(t)
	for _, region := range []string{"east.", "East", "_east", "ea-st", "éast", "ｅａｓｔ"} {
		s.refuses("cairnctl plan draft x --switch e1,"+region+",edge", region, `the policies for "east"`)
	}
	s.refuses("cairnctl plan draft x --switch e1,east.,edge --policy east.,west,firewall", `"east."`, `"east"`)
	s.says("write net/switches.csv name,region,role w1,west,edge w2,west,core fw,middle,firewall e2,east,core e1,east.,edge")
	s.refuses("cairnctl init net other", `switch e1 is in the region "east."`)
}

func TestSignersSeePoliciesAndTheRegionsThatNoneCovers(t *testing.T) {
	s := founded(t)
	s.says("cairnctl plan check run/plan", "policy from west to east via firewall", `region "middle" (fw) is covered by no policy`)
	s.says("cairnctl plan check run/plan --json", `"via_role": "firewall"`, `"region": "middle"`)
	s.says("cairnctl plan check "+s.signed("--switch e1,north,edge --force"), `region "north" (e1) is covered by no policy`)
	s.says("cairnctl plan check "+s.signed("--remove-policy west,east"), `region "west" (w1 w2) is covered by no policy`)
}

func TestSigningAChangeOfControllersIsNotedBesideTheKey(t *testing.T) {
	s := founded(t)
	s.signed("--remove-controller c7")
	if noted := string(must.Get(os.ReadFile("run/operators/operator1.key.orders"))); !strings.Contains(noted, " 2 ") || !strings.HasSuffix(noted, " members\n") {
		t.Errorf("the key's list is %q", noted)
	}
}
