package lookup

import (
	"fmt"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// MaxAvoided bounds the switches and links that one route question avoids.
const MaxAvoided = 256

// UnknownIn returns the error for an answer whose question names something that the plan lacks, or nil.
func UnknownIn(answer *pb.RouteAnswer) error {
	if answer.Unknown != nil {
		return UnknownSwitch(*answer.Unknown)
	}
	if port := answer.UnknownLink; port != nil {
		return fmt.Errorf("%w: the plan has no link at port %.80q of %.80s", ErrNotFound, port.Port, port.Switch)
	}
	return nil
}
