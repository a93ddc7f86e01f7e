package runbook

import (
	"regexp"
	"testing"
)

func TestALiarsNamesakeIsNotListedAsConvicted(t *testing.T) {
	s := newSite(t, 4)
	s.start("c1", "c3", "c4")
	s.startForger("c2")
	s.StartSwitches()
	s.AwaitSaved()
	s.awaitConvicted("c2")
	s.run("cairnctl keygen controller c2 successor --at dc1=127.0.0.1:1")
	s.change("--remove-controller c2 --add successor/c2.pub")

	said := s.run("cairnctl accusations --export proofs") + s.run("cairnctl verify proofs/c2-1.json --trust trust")
	if !regexp.MustCompile(`(?s)c2 \(since removed\) +CONVICTED .*that c2 \(since removed\) lied`).MatchString(said) {
		t.Errorf("nothing tells the evicted c2 from the new one in %s", said)
	}
}
