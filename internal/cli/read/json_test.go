package read

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestADifferenceDoesNotSayThatASwitchHasNoLinks(t *testing.T) {
	d := &client.Difference{Kind: &pb.Difference_Switch{Switch: &pb.SwitchDifference{After: &client.Switch{Name: "w"}}}}
	if text := string(must.Get(json.Marshal(message[*client.Difference]{d}))); strings.Contains(text, "links") || !strings.Contains(text, `"name":"w"`) {
		t.Error(text)
	}
}

func TestWhySaysInBothFormsThatItDidNotSearchEverything(t *testing.T) {
	since := time.Unix(1000, 0)
	found := func(at time.Time, complete bool) []message[*client.RouteEvent] {
		return messages([]*client.RouteEvent{{Kind: pb.RouteEvent_KIND_FOUND, Time: timestamppb.New(at), Complete: complete}})
	}
	for i, events := range [][]message[*client.RouteEvent]{found(since, true), nil, found(since, false), found(since.Add(time.Second), true)} {
		r, text := whyReport{Since: since, Events: events}, new(strings.Builder)
		must.Pass(t, show(text, r, false))
		if whole := i == 0; r.complete() != whole || strings.Contains(text.String(), "NOT SEARCHED") == whole {
			t.Errorf("complete is %v for\n%s", r.complete(), text)
		}
	}
}
