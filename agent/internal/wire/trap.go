package wire

import (
	"math"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// Trap is the flow by which the operator's bridge hands link frames to an agent that only reports.
var Trap = openflow.Flow{
	Priority: math.MaxUint16,
	Cookie:   0xca12<<48 | 1<<32,
	Match:    openflow.Match{openflow.Exactly(openflow.EthDst, frame.NearestBridge), openflow.Exactly(openflow.EthType, frame.EthType)},
	Actions:  []openflow.Action{openflow.ToListener(pipeline.Listener)},
}
