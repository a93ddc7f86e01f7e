package gateway

import (
	"context"
	"slices"
	"testing"
)

func TestHeldSwitchesAreCalledInTheOrderOfTheirLastReceiptsAsThereIsRoom(t *testing.T) {
	var line holdLine
	sessions := make([]*session, 4)
	for i := range sessions {
		sessions[i] = &session{ctx: context.Background()}
		line.join(sessions[i])
	}
	line.join(sessions[0]) // Its changes have gone along with a link-down.
	for _, want := range [][]bool{{true, false, false, true}, {false, false, false, false}} {
		if !line.stands(classRoom) {
			t.Error("a newcomer passes the line")
		}
		line.call(2*turnWork + 1)
		var got []bool
		for _, s := range sessions {
			got = append(got, s.hold.Load())
		}
		if !slices.Equal(got, want) {
			t.Errorf("held: %v, not %v", got, want)
		}
	}
	if line.stands(1) || !line.stands(0) {
		t.Error("with nobody waiting, the line does not depend on the room")
	}
}

func TestASessionThatHasEndedLeavesTheLineEvenIfThereIsNeverRoom(t *testing.T) {
	var line holdLine
	ctx, cancel := context.WithCancel(t.Context())
	line.join(&session{ctx: ctx})
	cancel()
	if line.call(0); len(line.places) != 0 {
		t.Error("it keeps its place")
	}
}

func TestTheLineStaysShortBehindASwitchThatIsNeverCalled(t *testing.T) {
	var line holdLine
	first, busy := &session{ctx: t.Context()}, &session{ctx: t.Context()}
	line.join(first)
	for range 10_000 {
		line.join(busy)
		line.call(0)
	}
	if len(line.places) > 8 || line.places[0].session != first {
		t.Errorf("two switches have %d places", len(line.places))
	}
}
