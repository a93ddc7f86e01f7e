package lookup

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A status lists UsualServices, unless it is asked for up to MaxServices.
const (
	UsualServices = 100
	MaxServices   = 10_000
)

// MaxLinks bounds the fullest links in a status.
const MaxLinks = 1000

// CheckServicesQuestion refuses one that asks for too much.
func CheckServicesQuestion(q *pb.ServicesQuestion) error {
	if q.Limit > MaxServices {
		return fmt.Errorf("a status lists at most %d services, not %d", MaxServices, q.Limit)
	}
	if q.Links > MaxLinks {
		return fmt.Errorf("a status lists at most %d links, not %d", MaxLinks, q.Links)
	}
	const qualified = 2*netfile.MaxName + 1
	if f := q.Filter; max(len(q.Name), len(f.GetVia()), len(f.GetViaPort())) > netfile.MaxName || max(len(q.Page), len(f.GetText())) > qualified {
		return fmt.Errorf("a name has at most %d bytes", netfile.MaxName)
	} else if f != nil && (q.Name != "" || f.Via == "" && f.ViaPort != "") {
		return errors.New("a filter goes with no service's name, and its port needs a switch")
	}
	return nil
}

// UnknownService returns an ErrNotFound if the question names a service that the view lacks.
func UnknownService(q *pb.ServicesQuestion, answer *pb.ServicesInfo) error {
	if q.Name != "" && len(answer.GetListed()) == 0 {
		if q.Application != "" {
			return fmt.Errorf("%w: the application %.80q has no service named %.80q", ErrNotFound, q.Application, q.Name)
		}
		return fmt.Errorf("%w: the plan has no service named %.80q", ErrNotFound, q.Name)
	}
	return nil
}

func serviceDifference(before, after *plan.Plan, was, is plan.Service) *pb.ServiceDifference {
	d := &pb.ServiceDifference{Revision: is.Revision, Displaced: is.Name != "" && is.Displaced(), WasDisplaced: was.Name != "" && was.Displaced()}
	if was.Name != "" {
		d.Before = before.Spec(was)
	}
	if is.Name != "" {
		d.After = after.Spec(is)
	}
	if g := cmp.Or(after.Grant(is.Owner), before.Grant(was.Owner)); g != nil {
		d.Application = g.Name
	}
	return d
}

// Fullness says what share of a link's capacity is reserved.
func Fullness(l *pb.LinkLoad) string {
	share := fmt.Sprintf("%.0f%%", 100*float64(l.Reserved)/float64(l.Capacity))
	if l.Overbooked {
		return share + ", OVERBOOKED"
	}
	return share
}
