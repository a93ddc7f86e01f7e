package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestAnOldFollowerIsListedFirstUntilItFallsSilent(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(2, 1))
	f, now, reader := followers{seen: map[follower]time.Time{}}, time.Now(), string(n.Reader.Public().Bytes())
	for i := range 2 * maxFollowers {
		f.note(now, caller{"a stolen key", fmt.Sprintf("10.1.%d.%d:1", i/256, i%256)}, 4)
	}
	for port := range 3 {
		f.note(now, caller{reader, fmt.Sprint("10.0.0.9:", port)}, 0)
	}
	f.note(now.Add(followerIdle), caller{reader, "10.0.0.9:7"}, 4)
	if list := f.list(now.Add(followerIdle), n.Plan); len(list) == 0 || list[0].KnownRules != 0 || list[0].Host != "10.0.0.9" || len(f.seen) > maxFollowers {
		t.Errorf("of %d it lists %v", len(f.seen), list)
	}
	if list := f.list(now.Add(followerIdle+time.Second), n.Plan); len(list) != 1 || list[0].KnownRules != 4 {
		t.Errorf("after the upgrade it lists %v", list)
	}
}
