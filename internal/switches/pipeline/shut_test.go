package pipeline

import (
	"reflect"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestALinkWithNoMemberHasTheFlowsOfOneWithNoGate(t *testing.T) {
	bundled := func(admit []Token, members ...segment.Members) Program {
		return must.Get(Compile(Switch{
			Links:       map[string]Link{"l": {Number: FirstPort, Admit: admit}, "m": {Number: FirstPort + 1, Admit: []Token{{2}}}},
			Adjacencies: map[segment.Adjacency][]string{1: {"l", "m"}, 2: {"l"}, 3: {"m"}}, Table: segment.Table{Members: members},
		}))
	}
	gated := []Token{{1}}
	if shut := bundled(gated, segment.Members{Adjacency: 2}); !reflect.DeepEqual(shut, bundled(nil)) || reflect.DeepEqual(shut, bundled(gated)) {
		t.Error(shut.Flows)
	}
}
