package reporter_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
)

// A cut link regains its light, and loses it again before any keep-alive has crossed.
func TestARepairThatACutReplacesAtOnceIsCertifiedWithTheCut(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.keepAlive = 100 * time.Millisecond
	w.start()
	f := w.fibres[0]
	f.setCut(true)
	w.run(time.Second)
	repair, _ := f.setCut(false)
	cut, _ := f.setCut(true)
	w.run(time.Minute)
	if w.certified[cut].IsZero() {
		t.Fatal("the second cut is not certified")
	}
	var symptom error
	if w.certified[repair].IsZero() {
		symptom = errors.New("a minute after the cut that replaced it was certified, the repair's tag has not come back")
	}
	known.Bug(t, "tag-lost-in-short-flap", symptom)
}
