package decision

import (
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Fingerprint is what a RuleChange expects of the flow that a step replaces. That of nil is 0.
func Fingerprint(f *pb.Flow) uint32 {
	if f == nil {
		return 0
	}
	return fact.Fingerprint(fact.AppendFlow(make([]byte, 0, 64), f))
}
