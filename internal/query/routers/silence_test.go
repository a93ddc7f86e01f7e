package routers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// quietRing is a ring of six switches, in which the route from 0 to 3 is 0 1 2 3 while all report.
type quietRing struct {
	*vt.Net
	t       *testing.T
	routers routers.Cache
}

var direct, roundabout = []uint32{0, 1, 2, 3}, []uint32{0, 5, 4, 3}

func newQuietRing(t *testing.T) *quietRing {
	r := &quietRing{Net: vt.New(t, vt.Ring(6, 1)).Boot().Connect(), t: t}
	r.beat(time.Minute, 0, 1, 2, 3, 4, 5)
	r.want(direct, 0)
	return r
}

// beat lets some time pass, in which those switches send a heartbeat every 10 s.
func (r *quietRing) beat(span time.Duration, switches ...int) {
	for ; span > 0; span -= 10 * time.Second {
		r.Pass(min(span, 10*time.Second))
		var reports []*evidence.Entry
		for _, sw := range switches {
			reports = append(reports, r.S[sw].Report())
		}
		r.Commit(reports...)
	}
}

func (r *quietRing) want(path []uint32, unvouched int) {
	r.t.Helper()
	got, _ := r.routers.At(r.View).Route(0, 3)
	if !slices.Equal(got.Switches, path) || got.Cost != 3*vt.Floor || len(got.Unvouched) != unvouched {
		r.t.Fatalf("the route is %+v; want %v with %d unvouched links", got, path, unvouched)
	}
}

func TestRoutesAvoidALinkBetweenSilentSwitches(t *testing.T) {
	r := newQuietRing(t)
	r.beat(85*time.Second, 0, 3, 4, 5)
	r.want(direct, 0)
	r.beat(10*time.Second, 0, 3, 4, 5)
	r.want(roundabout, 0)

	r.Commit(r.S[4].Report(r.S[4].Down("e0")))
	r.want(direct, 1)
	r.Commit(r.S[2].Report())
	r.want(direct, 0)
}

func TestOneEndVouchesForALink(t *testing.T) {
	r := newQuietRing(t)
	r.beat(time.Hour, 0, 2, 3, 4, 5)
	r.want(direct, 0)
}

func TestNothingMovesWhenAllSwitchesFallSilentAndComeBackOneByOne(t *testing.T) {
	for _, outage := range []time.Duration{40 * time.Second, 100 * time.Second, time.Hour} {
		r := newQuietRing(t)
		r.beat(outage)
		r.want(direct, 0)
		for _, sw := range []int{5, 4, 0, 3, 2, 1} {
			r.beat(15*time.Second, sw)
			r.want(direct, 0)
		}
	}
}

func TestAnOutageNeitherForgivesNorHidesSilence(t *testing.T) {
	r := newQuietRing(t)
	r.beat(5*time.Minute, 0, 3, 4, 5)
	r.beat(time.Hour)
	r.beat(time.Second, 0)
	r.want(roundabout, 0)

	r = newQuietRing(t)
	r.beat(time.Hour)
	r.beat(4*time.Minute, 0, 3, 4, 5)
	r.want(roundabout, 0)
}

func TestSilenceIsJudgedRightlyAfterClocksWereADayAhead(t *testing.T) {
	r := newQuietRing(t)
	r.Pass(24 * time.Hour)
	r.beat(time.Second, 0, 1, 2)
	r.want(direct, 0)
	r.Pass(-24 * time.Hour)
	r.beat(time.Second, 0, 3, 4, 5)
	r.want(direct, 0)
	r.beat(4*time.Minute, 0, 3, 4, 5)
	r.want(roundabout, 0)
}
