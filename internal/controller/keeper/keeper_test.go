package keeper

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// world is three keepers on a fake clock. The fourth member is played by the test.
type world struct {
	*chain.Chain
	keepers  map[ident.Member]*Keeper
	offences atomic.Int64
	// liar answers the requests that the fourth member gets.
	liar func(*pb.CatchupRequest) *pb.CatchupReply
}

const liar = 4

func simulate(t *testing.T, test func(*testing.T, *world)) {
	c := chain.New(4, 1)
	synctest.Test(t, func(t *testing.T) {
		w := &world{Chain: c, keepers: map[ident.Member]*Keeper{}, liar: func(*pb.CatchupRequest) *pb.CatchupReply { return nil }}
		for id := ident.Member(1); id < liar; id++ {
			disk := memfs.New()
			must.Pass(t, disk.MkdirAll("data"))
			w.keepers[id] = New(Config{
				Blocks: must.Get(blocklog.Open(disk, "data", c.Plan.Cluster(), 1<<20)), Ring: versions.NewRing(c.Plan, c.Lineage),
				Free: func() (int64, error) { return 1 << 40, nil }, Log: slog.New(slog.DiscardHandler),
				Offence: func(string, error) { w.offences.Add(1) },
				Peers: func() []cert.Member {
					return slices.DeleteFunc(slices.Clone(c.Lineage.Roster().Members[:liar]), func(m cert.Member) bool { return m.ID == id })
				},
				Send: func(to ident.Member, m *pb.KeptMessage) {
					if to != liar {
						w.keepers[to].Receive(id, m)
					} else if m.Request != nil {
						w.keepers[id].Receive(liar, &pb.KeptMessage{Reply: w.liar(m.Request)})
					}
				},
			})
		}
		test(t, w)
	})
}

// run runs the keepers for a while, and calls meanwhile once they have met.
func (w *world) run(t *testing.T, meanwhile func()) {
	ctx, stop := context.WithCancel(t.Context())
	results := make(chan error)
	for _, k := range w.keepers {
		go func() { results <- k.Run(ctx) }()
	}
	synctest.Wait()
	meanwhile()
	time.Sleep(time.Minute)
	stop()
	for range w.keepers {
		must.Pass(t, <-results)
	}
}

func (w *world) claim(key keys.Private[keys.Reader], at time.Duration, height uint64) *pb.ArchiveClaim {
	return backfill.Claimant{Key: key, Cluster: w.Plan.Cluster(), Archive: 1}.Claim(time.Now().Add(at), durable.Place{Epoch: 1, Height: height}, nil)
}

func TestALiarCannotSpeakForAnArchive(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		forged := w.claim(w.Reader, time.Hour, 5)
		forged.Height = 1000
		w.run(t, func() {
			must.Get(w.keepers[1].take(w.claim(w.Reader, 0, 5), true))
			time.Sleep(2 * firstHandFor)
			for _, k := range w.keepers {
				for _, lie := range []*pb.ArchiveClaim{forged, w.claim(w.Reader, -time.Hour, 1000), w.claim(keys.Generate[keys.Reader](), 0, 1000)} {
					k.Receive(liar, &pb.KeptMessage{Claims: []*pb.ArchiveClaim{lie}})
				}
			}
		})
		for id, k := range w.keepers {
			if claims := k.Blocks.Claims(); len(claims) != 1 || claims[0].Height != 5 || w.offences.Load() != 3 {
				t.Errorf("member %d holds %v, after %d offences", id, claims, w.offences.Load())
			}
		}
	})
}

func TestArchivesThatShareAKeyEachKeepTheirOwnBlocksUntilTheyAreRetired(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		say := func(archive uint64, newest durable.Place) error {
			time.Sleep(3 * reviewEvery)
			_, err := w.keepers[1].take(backfill.Claimant{Key: w.Reader, Cluster: w.Plan.Cluster(), Archive: archive}.Claim(time.Now(), newest, nil), true)
			time.Sleep(3 * reviewEvery)
			return err
		}
		mustKnow := func(archives int) {
			for id, k := range w.keepers {
				if got := len(k.report.Load().archives); got != archives {
					t.Errorf("member %d keeps blocks for %d archives, want %d", id, got, archives)
				}
			}
		}
		w.run(t, func() {
			for archive := range uint64(maxSharing + 1) {
				if err := say(1+archive, durable.Place{Epoch: 1, Height: archive}); (err == nil) != (archive < maxSharing) {
					t.Errorf("archive %d: %v", archive, err)
				}
			}
			mustKnow(maxSharing)
			must.Pass(t, say(0, durable.Place{}))
			mustKnow(0)
			must.Pass(t, say(2, durable.Place{Epoch: 1}))
			mustKnow(1)
		})
	})
}

func TestAnArchiveEndsWithItsKey(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		k, next := w.keepers[1], keys.Generate[keys.Reader]()
		must.Get(k.take(w.claim(w.Reader, 0, 5), true))
		edit := &pb.PlanEdit{Access: []*pb.PlanAccess{{Key: w.Reader.Public().Bytes()}, {Key: next.Public().Bytes(), Role: plan.Reader, Name: "next"}}}
		k.Ring.Add(time.Now(), w.Commit(must.Get(w.Sign(w.Plan, edit)).Entry()).Version())
		if w.run(t, func() {}); len(k.Blocks.Claims()) > 0 {
			t.Errorf("it holds %v", k.Blocks.Claims())
		}
	})
}

func TestAControllerFillsItsGapsFromWhoeverHasEachPart(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		var blocks []catchup.Kept
		for range 9 {
			step := w.Next(1, 1)
			blocks = append(blocks, catchup.Keep(step.Head.Finals([]*pb.Block{step.Block}))...)
		}
		w.liar = func(r *pb.CatchupRequest) *pb.CatchupReply {
			reply := catchup.Run(blocks[r.Height:][:1]).Reply(r.Id)
			reply.GetRun().Blocks[0].Entries = nil
			return reply
		}
		for id, held := range map[ident.Member][]catchup.Kept{1: blocks[8:], 2: blocks[1:4], 3: blocks[4:]} {
			w.keepers[id].Blocks.Add(held)
			must.Pass(t, w.keepers[id].Blocks.Flush())
		}
		w.run(t, func() {})
		if missing, _ := w.keepers[1].Blocks.Missing(backfill.Extents(w.Lineage)); !slices.Equal(missing, backfill.Spans{{Epoch: 1, Last: 1}}) || w.offences.Load() == 0 {
			t.Errorf("only the first block is lost, and it lacks %v, after %d offences", missing, w.offences.Load())
		}
	})
}

func TestAPeerAtAnotherSiteSendsAGapInShortRuns(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		var blocks []catchup.Kept
		for range 40 {
			step := w.Next(4, 300)
			blocks = append(blocks, catchup.Keep(step.Head.Finals([]*pb.Block{step.Block}))...)
		}
		k, far := w.keepers[1], must.Get(blocklog.Open(memfs.New(), ".", w.Plan.Cluster(), 1<<30))
		k.Self = 1
		k.Blocks.Add(blocks[len(blocks)-1:])
		far.Add(blocks)
		must.Pass(t, errors.Join(k.Blocks.Flush(), far.Flush()))
		k.Peers, w.keepers = func() []cert.Member { return w.Lineage.Roster().Members[liar-1 : liar] }, map[ident.Member]*Keeper{1: k}
		var longest, total int
		w.liar = func(r *pb.CatchupRequest) *pb.CatchupReply {
			reply := must.Get(far.Answer(r, w.Head.Place()))
			longest, total = max(longest, reply.SizeVT()), total+reply.SizeVT()
			return reply
		}
		if w.run(t, func() {}); longest > 2*remoteRun || total < 3*remoteRun {
			t.Errorf("the longest run had %d bytes of %d", longest, total)
		}
	})
}

// alone gives the first keeper a log with a budget of one byte, on a disk that the test can see.
func (w *world) alone(t *testing.T) (*Keeper, *memfs.FS) {
	k, disk := w.keepers[1], memfs.New()
	must.Pass(t, disk.MkdirAll("data"))
	k.Blocks = must.Get(blocklog.Open(disk, "data", w.Plan.Cluster(), 1))
	return k, disk
}

func TestARetiredArchivesBacklogWaitsInCaseItHasOnlyMoved(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		k, _ := w.alone(t)
		must.Get(k.take(w.claim(w.Reader, 0, 0), true))
		for range 2 {
			s := w.Commit()
			must.Pass(t, k.Blocks.Fill(&pb.CertifiedRun{Blocks: []*pb.Block{s.Block}, Certificate: s.Head.Certificate}))
		}
		w.run(t, func() {
			must.Get(k.take(backfill.Claimant{Key: w.Reader, Cluster: w.Plan.Cluster()}.Claim(time.Now(), durable.Place{}, nil), true))
		})
		if must.Pass(t, k.Blocks.Flush()); len(must.Get(k.Blocks.After(durable.Place{Epoch: 1}, w.Head.Place()))) != 2 {
			t.Error("the backlog is gone")
		}
	})
}

func TestACrashForgetsNoOldClaim(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		k, disk := w.alone(t)
		must.Get(k.take(w.claim(w.Reader, 0, 5), true))
		w.run(t, func() { must.Get(k.take(w.claim(w.Reader, time.Second, 6), true)) })
		if claims := must.Get(blocklog.Open(disk, "data", w.Plan.Cluster(), 1)).Claims(); claims[0].Height != 6 {
			t.Errorf("the disk holds %v", claims)
		}
	})
}

func TestAnArchivesSilenceGoesByTheControllersClock(t *testing.T) {
	for _, ahead := range []time.Duration{-20 * time.Minute, time.Hour} {
		simulate(t, func(t *testing.T, w *world) {
			wantSilence := func(k *Keeper, want time.Duration) {
				t.Helper()
				registry := prometheus.NewRegistry()
				registry.MustRegister(k)
				var seconds float64
				for _, family := range must.Get(registry.Gather()) {
					if family.GetName() == "cairn_archive_silent_seconds" {
						seconds = family.Metric[0].Gauge.GetValue()
					}
				}
				if math.Abs(seconds-want.Seconds()) > 2 {
					t.Errorf("with a clock %v ahead it is silent for %v s, not %v", ahead, seconds, want)
				}
			}
			first, disk := w.alone(t)
			w.run(t, func() { must.Get(first.take(w.claim(w.Reader, ahead, 5), true)) })
			for _, k := range w.keepers {
				wantSilence(k, time.Minute)
			}
			config := first.Config
			config.Blocks = must.Get(blocklog.Open(disk, "data", w.Plan.Cluster(), 1))
			w.keepers[1] = New(config)
			w.run(t, func() {})
			wantSilence(w.keepers[1], 2*time.Minute)
		})
	}
}
