package runbook

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestALiarsNamesakeIsNotListedAsConvicted(t *testing.T) {
	s := newSite(t, 4)
	s.start("c1", "c3", "c4")
	s.startForger("c2")
	s.StartSwitches()
	s.AwaitSaved()
	s.Until(func() error {
		if status := s.run("cairnctl status"); !strings.Contains(status, "CONVICTED: c2 ") {
			return errors.New(status)
		}
		return nil
	})
	s.run("cairnctl keygen controller c2 successor --at dc1=127.0.0.1:1")
	s.change("--remove-controller c2 --add successor/c2.pub")

	said := s.run("cairnctl accusations --export proofs") + s.run("cairnctl verify proofs/c2-1.json --trust trust")
	var symptom error
	if blame := regexp.MustCompile(`c2 +CONVICTED +\d|that c2 lied`).FindAllString(said, -1); blame != nil {
		symptom = fmt.Errorf("nothing tells the evicted c2 from the new one in %q", blame)
	}
	known.Bug(t, "namesake-listed-convicted", symptom)
}
