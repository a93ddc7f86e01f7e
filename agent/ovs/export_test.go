package ovs

import (
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Translators returns encode and describe for a bridge whose port 1 is "east".
func Translators() (func(*pb.Flow) (openflow.Flow, error), func(openflow.Flow) *pb.Flow) {
	ports := newPortTable()
	ports.put(openflow.Port{Number: 1, Name: "east"})
	return ports.encode, ports.describe
}

var Wrap, Unwrap = wrap, unwrap
