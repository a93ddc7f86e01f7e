package catchup

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// archiving is a follower that wants every block, from peers of which some have lost them.
func archiving(t *testing.T, forgetful ...ident.Member) *world {
	w := newWorld(t, 0, loaded+100)
	w.follower.PreferBlocks, w.follower.Patience = true, time.Minute
	for _, id := range forgetful {
		w.servers[id] = NewServer()
		w.servers[id].Add(w.now, nil, w.head(w.height))
	}
	return w
}

func (w *world) silence(d time.Duration, members ...ident.Member) {
	until := w.now.Add(d)
	for _, id := range members {
		w.lies[id] = func(_ *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			if w.now.Before(until) {
				return nil, 0
			}
			return truth, 0
		}
	}
}

// pause stops the follower, so that all that was due meanwhile happens at once.
func (w *world) pause(after, d time.Duration) {
	w.after(after, func() {
		w.now = w.now.Add(d)
		for i := range w.events {
			if w.events[i].at.Before(w.now) {
				w.events[i].at = w.now
			}
		}
	})
}

func TestAnArchiveLeapsOnlyWhenNoHonestPeerHoldsTheBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		forgetful, silent []ident.Member
		silence, pause    time.Duration
		leaps             int
		within            time.Duration
	}{
		"it is paused":                     {pause: 3 * time.Second, within: 5 * time.Second},
		"it is cut off":                    {silent: []ident.Member{2, 3, 4, 5, 6, 7}, silence: 3 * time.Minute, within: 4 * time.Minute},
		"one peer holds them":              {forgetful: []ident.Member{2, 3, 4, 5, 6}, within: 2 * time.Second},
		"that peer restarts":               {forgetful: []ident.Member{2, 3, 4, 5, 6}, silent: []ident.Member{7}, silence: 50 * time.Second, within: time.Minute},
		"it is paused while that restarts": {forgetful: []ident.Member{2, 3, 4, 5, 6}, silent: []ident.Member{7}, silence: 130 * time.Second, pause: 2 * time.Minute, within: 3 * time.Minute},
		"all have lost them":               {forgetful: []ident.Member{2, 3, 4, 5, 6, 7}, leaps: 1, within: time.Second},
		"two liars never say":              {forgetful: []ident.Member{2, 3, 4, 5}, silent: []ident.Member{6, 7}, silence: time.Hour, leaps: 1, within: 62 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for _, after := range []time.Duration{time.Millisecond, 15 * time.Millisecond, 300 * time.Millisecond} {
				w := archiving(t, c.forgetful...)
				w.silence(c.silence, c.silent...)
				w.pause(after, c.pause)
				if w.catchUp(c.within); w.transfers != c.leaps {
					t.Errorf("it leapt %d times, want %d", w.transfers, c.leaps)
				}
			}
		})
	}
}
