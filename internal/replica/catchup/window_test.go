package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// trunk is a link from another site.
type trunk struct {
	mbits int
	free  time.Time
	// longest is the most that a vote could have waited in its queue.
	longest time.Duration
}

func (t *trunk) carry(now time.Time, size int) time.Duration {
	t.free = slices.MaxFunc([]time.Time{t.free, now}, time.Time.Compare).Add(time.Duration(8*size/t.mbits) * time.Microsecond)
	t.longest = max(t.longest, t.free.Sub(now))
	return t.free.Sub(now)
}

// place puts c2 and c3 at the follower's site, and the others in pairs behind two trunks.
func (w *world) place(mbits int) []*trunk {
	trunks := []*trunk{{mbits: mbits}, {mbits: mbits}}
	w.trunks = map[ident.Member]*trunk{4: trunks[0], 5: trunks[0], 6: trunks[1], 7: trunks[1]}
	roster := *w.Lineage.Roster()
	roster.Members = slices.Clone(roster.Members)
	for i, site := range []string{"a", "a", "a", "b", "b", "c", "c"} {
		roster.Members[i].Site = site
	}
	head := w.head(w.height)
	w.follower.Want(w.now, &roster, head.Header, head.Certificate)
	return trunks
}

func TestACatchUpMakesNoLongQueueBetweenSites(t *testing.T) {
	h := &history{Chain: chain.New(64, 1)}
	h.founding = h.Head
	for range 160 {
		h.steps = append(h.steps, h.Next(12, 300))
	}
	silence := func(*pb.CatchupRequest, *pb.CatchupReply) (*pb.CatchupReply, time.Duration) { return nil, 0 }
	for way, kept := range map[string]int{"pieces": 159, "runs": 0} {
		for _, c := range []struct {
			mbits        int
			alone        bool
			queue, total time.Duration
		}{
			{40, false, 150 * time.Millisecond, 500 * time.Millisecond},
			{40, true, 150 * time.Millisecond, 8 * time.Second},
			{1000, true, 40 * time.Millisecond, 800 * time.Millisecond},
		} {
			w := h.world(t, kept, len(h.steps))
			if kept == 0 {
				w.have, w.follower.PreferBlocks = w.head(120), true
			}
			if c.alone {
				w.lies[2], w.lies[3] = silence, silence
			}
			trunks := w.place(c.mbits)
			w.catchUp(c.total)
			queue := max(trunks[0].longest, trunks[1].longest)
			if queue > c.queue || (w.transfers == 0) != (way == "runs") {
				t.Errorf("by %s at %d Mbit/s, alone at its site %t: a queue of %v, and %d transfers", way, c.mbits, c.alone, queue, w.transfers)
			}
		}
	}
}
