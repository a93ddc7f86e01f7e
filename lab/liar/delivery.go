package liar

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// toSwitches is the actor of a lie that peers see nothing of.
type toSwitches struct{ deaf }

func (toSwitches) speak(*scene) {}

// acts reports whether the controller tells a lie, and if so counts that once.
func (l *Liar) acts(kind workload.LieKind, how string) bool {
	if l.telling(kind) == nil {
		return false
	}
	l.acted(kind, how)
	return true
}

// Hears returns the message that the controller is to get in place of a switch's.
func (l *Liar) Hears(m *pb.SwitchMessage) *pb.SwitchMessage {
	if len(m.Reports) > 0 && len(m.Order) > 0 && m.Order[0] != uint32(l.scene.Signer.ID) && l.acts(workload.Grab, "report") {
		m = proto.CloneOf(m)
		m.Order = nil
	}
	return m
}

// Tells changes a message that the controller has made for a switch, and returns it.
func (l *Liar) Tells(m *pb.HomeMessage) *pb.HomeMessage {
	if m.Credit > 0 && l.acts(workload.Starve, "credit") {
		m.Credit = 0
	} else if l.acts(workload.Lavish, "credit") {
		m.Credit = math.MaxUint32
	}
	if len(m.Receipt)+len(m.Records) > 0 && l.acts(workload.Withhold, "receipt") {
		m.Receipt, m.Records = nil, nil
	}
	return m
}
