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

// Surveyed returns the observation that ends the doubt about a switch's flows after a recovery.
func Surveyed() *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_FlowsSurveyed{FlowsSurveyed: &pb.FlowsSurveyed{}}}
}
