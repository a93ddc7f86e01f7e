package change

import (
	"reflect"
	"testing"
	"time"
)

// CheckAtlases fails a test unless the ways that a change's preview carries over are those that searches give, and its harms are the same when sought alone.
// It reports whether one world was narrower.
func CheckAtlases(t *testing.T, p *Proposal, now time.Time) bool {
	t.Helper()
	base, next, err := p.timelines(p.Cabling)
	if err != nil {
		t.Fatal(err)
	}
	was, is := atlases(base(now), next(now), p.Cabling.services(p.Base), p.Cabling.services(p.Next))
	for _, a := range []atlas{was, is} {
		if want := a.ways(a.services); !reflect.DeepEqual(a.found, want) {
			t.Errorf("the ways are %v, and by search %v", a.found, want)
		}
		if got, want := a.heard().found, a.hearing().ways(a.services); !reflect.DeepEqual(got, want) {
			t.Errorf("past deaf switches the ways are %v, and by search %v", got, want)
		}
	}
	whole, wholeErr := EffectOf(p, now)
	part, partErr := effectOf(p, now, true)
	if wholeErr != nil || partErr != nil || !reflect.DeepEqual(part.harms(), whole.harms()) {
		t.Errorf("the harms are %v, %v, and by the whole effect %v, %v", part.harms(), partErr, whole.harms(), wholeErr)
	}
	return was.keptIn(is.world) != nil || is.keptIn(was.world) != nil
}
