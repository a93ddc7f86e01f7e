package health

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Speed is what bounds the latency that a cluster can promise. More than f controllers take each time, or longer,
// so liars can move it only to another honest controller's figure.
type Speed struct {
	// RoundTrip is the wait for a quorum to answer a ping. It is 0 if too few have measured it.
	RoundTrip time.Duration
	// Commit is what nine commits in ten have taken at least. Backlogs hardly move that, but slow disks do.
	Commit time.Duration
	// Timed says that more than f controllers have timed a commit. Otherwise Commit is 0.
	Timed bool
}

func speedOf(members []Member, f, quorum int) Speed {
	var trips, commits []time.Duration
	for _, m := range members {
		trips = append(trips, quorumTrip(m.Status.GetPeers(), quorum))
		if commit, timed := quickCommit(m.Status.GetCommitLatency()); timed {
			commits = append(commits, commit)
		}
	}
	vouched := func(times []time.Duration) time.Duration {
		if len(times) <= f {
			return 0
		}
		slices.Sort(times)
		return times[len(times)-1-f]
	}
	return Speed{vouched(trips), vouched(commits), len(commits) > f}
}

func quorumTrip(peers []*pb.PeerStatus, quorum int) time.Duration {
	trips := []time.Duration{0} // The controller counts itself.
	for _, peer := range peers {
		if trip := peer.RoundTrip.AsDuration(); trip > 0 {
			trips = append(trips, trip)
		}
	}
	if len(trips) < quorum {
		return 0
	}
	slices.Sort(trips)
	return trips[quorum-1]
}

// quickCommit returns the highest bound of a cumulative histogram within which less than a tenth of it lies, and whether it counts anything.
func quickCommit(buckets []*pb.LatencyBucket) (bound time.Duration, timed bool) {
	for _, b := range buckets {
		if 10*b.Count < buckets[len(buckets)-1].Count {
			bound = max(bound, time.Duration(b.Seconds*float64(time.Second)))
		}
		timed = b.Count > 0
	}
	return bound, timed
}
