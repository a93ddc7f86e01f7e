package entries_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// dark lists the ports that are. The adjacency 1 has the ports 1a and 1b, and so on.
type dark []string

func (dark) Of(a segment.Adjacency) []string { return []string{fmt.Sprint(a, "a"), fmt.Sprint(a, "b")} }
func (d dark) Lit(port string) bool          { return !slices.Contains(d, port) }

func TestAProbeGoesByTheTableAndTheLight(t *testing.T) {
	var table entries.Table
	for _, item := range []segment.Item{
		segment.Backup{Failed: 1, Next: 2, Hops: segment.Hops{3, 8}}, segment.Backup{Failed: 1, Hops: segment.Hops{4, 9}},
		segment.Backup{Failed: 3, Hops: segment.Hops{4}}, segment.Members{Adjacency: 4, Ports: []string{"4a"}},
	} {
		table.Install([]*pb.Flow{item.Entry().Flow()}, nil)
	}
	for _, c := range []struct {
		dark
		segment.Send
		want string
	}{
		{nil, segment.Send{Hops: segment.Hops{1, 2, 5}}, "1b [2 5]"},
		{dark{"1b"}, segment.Send{Hops: segment.Hops{1, 2, 5}}, "1a [2 5]"},
		{dark{"1a", "1b"}, segment.Send{Hops: segment.Hops{1, 2, 5}}, "3b [8 5]"},
		{dark{"1a", "1b"}, segment.Send{Hops: segment.Hops{1, 6}}, "4a [9 6]"},
		{dark{"1a", "1b"}, segment.Send{Hops: segment.Hops{1}, Class: 7}, "dropped"},
		{dark{"1a", "1b", "3a", "3b"}, segment.Send{Hops: segment.Hops{1, 2}}, "dropped"},
		{dark{"4a"}, segment.Send{Hops: segment.Hops{4}}, "dropped"},
	} {
		p, got := entries.Probe{Send: c.Send, Hash: 1}, "dropped"
		if port, sent := table.Forward(&p, c.dark); sent {
			got = fmt.Sprint(port, " ", p.Hops)
		}
		if got != c.want {
			t.Errorf("%v with %v dark: got %s, want %s", c.Send, c.dark, got, c.want)
		}
	}
}
