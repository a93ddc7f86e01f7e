package lookup

import (
	"fmt"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A status lists UsualServices, unless it is asked for up to MaxServices.
const (
	UsualServices = 100
	MaxServices   = 10_000
)

// CheckServicesQuestion refuses one that asks for too much.
func CheckServicesQuestion(q *pb.ServicesQuestion) error {
	if q.Limit > MaxServices {
		return fmt.Errorf("a status lists at most %d services, not %d", MaxServices, q.Limit)
	}
	return nil
}

// UnknownService returns an ErrNotFound if the question names a service that the plan lacks.
func UnknownService(q *pb.ServicesQuestion, answer *pb.ServicesInfo) error {
	if q.Name != "" && len(answer.GetListed()) == 0 {
		return fmt.Errorf("%w: the plan has no service named %.80q", ErrNotFound, q.Name)
	}
	return nil
}
