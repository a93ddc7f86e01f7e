package catchup

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestPeersThatLagAreNotAskedForWhatIsOnItsWay(t *testing.T) {
	for _, build := range []func(testing.TB) *world{behind, wiped} {
		requests := func(late time.Duration, l lag.Lag) int {
			w, lags := build(t), lag.Lags{}
			for id := range w.servers {
				lags[id] = l
				w.lies[id] = func(_ *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
					return truth, late
				}
			}
			w.tick()
			w.follower.SetLags(lags, 50*time.Millisecond)
			w.catchUp(time.Minute)
			return w.lied
		}
		if quick, slow := requests(0, 0), requests(600*time.Millisecond, 12); slow > quick {
			t.Errorf("it took %d requests, and %d with no delay", slow, quick)
		}
	}
}

func TestRequestsThatWereLostInAnOutageAreRepeatedAsItEnds(t *testing.T) {
	const heartbeat, outage = 50 * time.Millisecond, minStall + 50*time.Millisecond
	w, lags := behind(t), lag.Lags{}
	for id := range w.servers {
		lags[id] = lag.Most
		w.lies[id] = func(*pb.CatchupRequest, *pb.CatchupReply) (*pb.CatchupReply, time.Duration) { return nil, 0 }
	}
	w.tick()
	w.follower.SetLags(lags, heartbeat)
	w.after(outage, func() {
		clear(w.lies)
		w.follower.SetLags(nil, heartbeat)
	})
	w.catchUp(outage + minTimeout/2)
}
