package lookup_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

func TestEveryKindOfConditionHasItsWords(t *testing.T) {
	for c := (segment.Condition{Kind: segment.Forwards}); c.Kind < 64; c.Kind++ {
		atPort := segment.Condition{Kind: c.Kind, Port: "1"}
		if kind, meaning := lookup.DescribeCondition(c); (c.Check() == nil || atPort.Check() == nil) && ((kind == "forwards") != (c.Kind == segment.Forwards) || meaning == "") {
			t.Errorf("the kind %d is %q, which means %q", c.Kind, kind, meaning)
		}
	}
}
