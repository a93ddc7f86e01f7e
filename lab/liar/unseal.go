package liar

import (
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
)

// unsealed takes the seal off a batch, so that the replica can name it only once it is due.
func unsealed(event replica.Event) replica.Event {
	e, _ := event.(replica.Received)
	if e.Message.GetLane().GetBatch().GetSeal() == nil {
		return event
	}
	e.Message = proto.CloneOf(e.Message)
	e.Message.GetLane().GetBatch().Seal = nil
	return e
}
