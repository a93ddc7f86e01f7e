package lookup

import (
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// CalledSwitch is Switch, and then what the roll call says of the switch and its links.
func CalledSwitch(name string) Lookup[Result[*pb.SwitchInfo]] {
	return followedBy(Switch(name), func(r *fact.Reader, sw *pb.SwitchInfo) {
		sw.Absent = absent(r, name)
		for _, l := range sw.Links {
			l.Unvouched = sw.Absent && l.Usable && absent(r, l.B)
		}
	})
}

// CalledLink is Link, and then what the roll call says of the link's ends.
func CalledLink(name, port string) Lookup[Result[*pb.LinkInfo]] {
	return followedBy(Link(name, port), func(r *fact.Reader, l *pb.LinkInfo) {
		l.Unvouched = l.Usable && absent(r, l.A) && absent(r, l.B)
	})
}

func followedBy[T any](first Lookup[Result[T]], then func(*fact.Reader, T)) Lookup[Result[T]] {
	return func(now int64) fact.Query[Result[T]] {
		return func(r *fact.Reader) Result[T] {
			found := first(now)(r)
			if found.Err == nil {
				then(r, found.Value)
			}
			return found
		}
	}
}

func absent(r *fact.Reader, name string) bool {
	sw, ok := r.Named(name)
	return ok && r.Absent(sw)
}
