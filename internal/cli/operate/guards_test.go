package operate

import (
	"fmt"
	"testing"
	"testing/synctest"
)

func TestAChangeThatWaitedForItsPredecessorIsJudged(t *testing.T) {
	s := founded(t)
	first := s.signed("--wire w1,1,w2,1,2")
	second := s.signed("--after " + first + " --unwire w2,2")
	s.says("cairnctl drain fw 2" + onCallKey)
	s.cluster.meanwhile = func() { s.says("cairnctl plan apply " + first) }
	_, err := s.run("cairnctl plan apply " + second)
	s.holds("the second change", fmt.Sprint(err), []string{"cut off fw", "--force"})
	s.says("cairnctl plan apply "+second+" --force", "certified")
}

func TestADrainCannotComeBetweenTheJudgingAndTheCommit(t *testing.T) {
	s := founded(t)
	file := s.signed("--unwire w2,2")
	synctest.Test(t, func(t *testing.T) {
		s := &session{t: t, cluster: s.cluster}
		s.cluster.overtake = func() { s.says("cairnctl drain fw 2 --force" + onCallKey) }
		_, err := s.run("cairnctl plan apply " + file)
		s.holds("apply", fmt.Sprint(err), []string{"not known to have committed", "cut off fw"})
		s.says("cairnctl plan show", "links 5")
	})
}

func TestAForcedDraftEndsOnlyTheDrainThatItsSignersSaw(t *testing.T) {
	s := founded(t)
	s.says("cairnctl drain w2 3 --for 10m --reason first" + onCallKey)
	file := s.signed("--unwire w2,3 --wire w2,4,e2,3,5 --force", "- drain w2:3 - e2:3 until", "first")
	s.says("cairnctl undrain w2 3" + onCallKey)
	s.says("cairnctl drain w2 3 --for 8h --reason second" + onCallKey)
	s.refuses("cairnctl plan apply "+file+" --force", "signers did not see", "second")
	s.says("cairnctl undrain w2 3" + onCallKey)
	s.says("cairnctl plan apply "+file, "certified")
}

func TestAChangeThatWouldStopWritesIsRefused(t *testing.T) {
	s := founded(t)
	file := s.signed("--move-controller c7,dc3=127.0.0.9:9000")
	s.cluster.dead = []string{"c5", "c6"}
	synctest.Test(t, func(t *testing.T) {
		waiting := &session{t: t, cluster: s.cluster}
		waiting.refuses("cairnctl plan apply "+file, "writes would stop", "c5 c6 c7", "--force")
	})
	s.says("cairnctl plan apply "+file+" --force", "certified")
}

func TestAnOldFolderDoesNotUndoARollback(t *testing.T) {
	s := founded(t)
	s.says("cairnctl plan export edited")
	s.says(fmt.Sprintf(linksWithFloor, 999, 1))
	s.change("--network edited")
	s.change("--wire w1,1,w2,1,1")
	s.says(fmt.Sprintf(linksWithFloor, 999, 3))
	s.refuses("cairnctl plan draft x --network edited", "the link w1:1 - w2:1", "--force")
	s.says("cairnctl plan draft x --network edited --force", "floor 1 -> 999")
	s.refuses("cairnctl plan draft y --network edited", "the link w1:1 - w2:1")
}

const sampleSwitches = "name,region,role w1,west,edge w2,west,core fw,middle,firewall e2,east,core "

func TestAFolderOfUnknownAgeCannotEnrolAFirewall(t *testing.T) {
	s := founded(t)
	s.says("cairnctl keygen switch new new")
	s.says("write net/switches.csv " + sampleSwitches + "e1,east,edge new,west,firewall")
	s.refuses("cairnctl plan draft x --network net --add new", "count new as a firewall")
	s.says("cairnctl plan draft x --network net --add new --switch new,west,firewall", "+ switch new")
}

func TestAMistypedRegionIsRefused(t *testing.T) {
	s := founded(t)
	s.refuses("cairnctl plan draft x --switch e1,esat,edge", `"esat"`, `the policies for "east"`, "--force")
	s.change("--switch e1,last,edge --force")
	s.change("--switch fw,last,firewall") // The operators have accepted that region.
	s.says("write net/switches.csv " + sampleSwitches + "e1,esat,edge")
	s.refuses("cairnctl init net other", `switch e1 is in the region "esat"`, "--force")
	s.says("cairnctl init net other --force")
}

func TestThePreviewFollowsAChangedService(t *testing.T) {
	s := founded(t)
	s.change("--service web,10.0.0.0/24,w2,e1")
	s.signed("--unwire e1,1 --service web,10.0.0.0/23,w2,e1", "services: 1; moved 0, lost 1")
	s.signed("--service web,10.0.0.0/24,w2,e2", "services: 1; moved 1, lost 0")
	s.says("down w1 1")
	s.signed("--service web,10.0.0.0/24,w2,w1", "services: 1; moved 0, lost 1")
}

func TestThePreviewNamesWhatIsCutOffInEveryPart(t *testing.T) {
	s := founded(t)
	s.change("--unwire e1,1 --unwire w1,1 --wire w1,1,e1,1,1")
	s.signed("--unwire w1,1", "CUT OFF from the rest: w1 e1\n")
}

func TestASwitchThatIsPutBackDoesNotStayRevokedInSilence(t *testing.T) {
	s := founded(t)
	s.says("cairnctl keygen switch d d")
	s.change("--switch d,east,edge --add d")
	s.change("--revoke d")
	s.says("cairnctl plan export edited")
	s.says("write edited/switches.csv " + sampleSwitches + "e1,east,edge d,east,edge")
	for _, flags := range []string{"--network edited", "--network edited --add d", "--add d"} {
		s.refuses("cairnctl plan draft x "+flags, "d is revoked", "new key")
	}
	s.signed("--wire d,1,e1,2,1", "d stays revoked")
	s.says("cairnctl keygen switch d next")
	s.change("--network edited --add next", "d is no longer revoked")
}
