package rule

import "github.com/cairn-sdn/cairn/proto/pb"

// SurveyCookie marks [Unsurveyed].
const SurveyCookie = Cookie | 4<<32

// Unsurveyed returns an entry that no switch holds, and that takes no packet. After a recovery, an agent that installs rules
// reports it before anything else, and deletes it once it has reported all that differs from the backup.
func Unsurveyed() *pb.Flow {
	return &pb.Flow{Priority: IngressPriority, Cookie: SurveyCookie, Match: &pb.Match{InPort: "(not surveyed since the recovery)"}}
}
