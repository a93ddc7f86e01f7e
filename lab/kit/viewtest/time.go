package viewtest

import (
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Pass commits an empty block that moves block time by so much.
func (n *Net) Pass(d time.Duration) {
	n.View = n.View.Edit().Finish(n.View.Version(), n.View.Time()+(d-time.Millisecond).Microseconds())
	n.Commit()
}

// Heartbeat returns the observation that a quiet switch sends.
func Heartbeat() *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_Heartbeat{Heartbeat: &pb.Heartbeat{}}}
}

// PacedHeartbeat is the heartbeat that gives the roll call its shorter limits.
func PacedHeartbeat() *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_PacedHeartbeat{PacedHeartbeat: &pb.Heartbeat{}}}
}
