package fleet

import (
	"log/slog"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// observer writes down what one agent does.
type observer struct {
	agent.NopObserver
	*device
	saved agent.Position
}

func (o *observer) Signed(_ agent.Position, entry []byte) {
	o.fleet.record.Add(&history.Record_Signed{Signed: &history.Signed{Entry: entry}})
}

func (o *observer) Sent(home agent.Controller, at agent.Position) {
	o.fleet.record.Add(&history.Record_Sent{Sent: &history.Sent{Switch: o.id, Boot: at.Boot, Seq: at.Seq, Member: uint32(home)}})
}

func (o *observer) Refused(home agent.Controller, r *pb.ReportRefusal) {
	o.fleet.record.Add(&history.Record_Refusal{Refusal: &history.Refusal{
		Switch: o.id, Boot: r.Boot, Seq: r.Seq, Member: uint32(home), Reason: r.Reason.String(),
	}})
}

func (o *observer) Saved(r agent.Receipt) {
	f := o.fleet
	f.record.Add(&history.Record_Receipt{Receipt: &history.Receipt{
		Switch: o.id, Boot: r.Position.Boot, Seq: r.Position.Seq, Chain: r.Hash[:], Version: r.Version, Root: r.Root[:], Member: uint32(r.Home),
	}})
	if f.recorded[r.Version%uint64(len(f.recorded))].Swap(r.Version) != r.Version {
		certificate := new(pb.Certificate)
		if certificate.UnmarshalVT(r.Certificate) == nil {
			f.record.Add(&history.Record_Certified{Certified: &pb.VersionProof{Certificate: certificate}})
		}
	}
	newly := r.Position.Seq + 1
	if r.Position.Boot == o.saved.Boot {
		newly = r.Position.Seq - o.saved.Seq
	}
	o.device.saved.Add(newly)
	o.saved = r.Position
}

func (o *observer) Problem(home agent.Controller, err error) {
	o.fleet.problems.Do(func() { slog.Warn("trouble", "switch", o.name, "home", home, "err", err) })
}
