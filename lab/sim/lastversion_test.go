package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

func TestFourThatReturnFromACrashOfAllHoldTheLastSavedVersion(t *testing.T) {
	t.Parallel()
	s := stage(t, Config{Seed: 3}).boot()
	before := s.Oracle.Top.Header.Height
	s.await("a version is saved", time.Second, func() bool { return s.Oracle.Top.Header.Height > before })
	saved := s.Oracle.Top.Header.Height
	for _, n := range s.Nodes {
		n.CutPower()
	}
	s.run(promise) // What was on its way is lost.
	var newest uint64
	for _, n := range s.Nodes[3:] {
		n.Start()
	}
	s.run(2 * promise)
	for _, n := range s.Nodes[3:] {
		newest = max(newest, n.Head.Header.Height)
	}
	var symptom error
	if newest < saved {
		symptom = fmt.Errorf("they hold version %d, and %d was saved", newest, saved)
	}
	s.Nodes[0].Start()
	s.await("a fifth brings it back", 2*time.Second, func() bool { return s.Nodes[6].Head.Header.Height >= saved })
	known.Bug(t, "last-version-missing-after-crash", symptom)
}
