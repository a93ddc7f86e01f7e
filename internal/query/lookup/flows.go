package lookup

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// flowPageBytes keeps a page well below the 4 MiB that gRPC's clients take by default.
const flowPageBytes = 2 << 20

// Flows looks up a page of a switch's flows.
func Flows(name string, from []byte, limit int) Lookup[Result[fact.Page[*pb.FlowInfo]]] {
	return about(name, func(r *fact.Reader, sw ident.Switch, _ int64) Result[fact.Page[*pb.FlowInfo]] {
		page := fact.FlowsOf(sw, from, limit)(r)
		out, size := fact.Page[*pb.FlowInfo]{Next: page.Next}, 0
		for i, f := range page.Items {
			if size > flowPageBytes {
				out.Next = fact.FlowsOf(sw, from, i)(r).Next
				break
			}
			info := DescribeFlow(f)
			out.Items, size = append(out.Items, info), size+info.SizeVT()
		}
		return Result[fact.Page[*pb.FlowInfo]]{Value: out}
	})
}

// FlowRange returns the keys of a switch's flows.
func FlowRange(sw ident.Switch) merkle.Range { return merkle.Prefix(fact.AppendFlowPrefix(nil, sw)) }

// DecodeFlow reads a record from a FlowRange.
func DecodeFlow(e merkle.Entry) (ident.Switch, *pb.FlowInfo, error) {
	f, err := fact.DecodeFlow(e.Key, e.Value)
	if err != nil {
		return 0, nil, err
	}
	sw, _, _ := fact.Owner(e.Key)
	return sw, DescribeFlow(f), nil
}

// DescribeFlow spells out a flow.
func DescribeFlow(f *pb.Flow) *pb.FlowInfo {
	m := f.GetMatch()
	info := &pb.FlowInfo{Table: f.Table, Priority: f.Priority, InPort: m.GetInPort(), Label: m.GetLabel(), OtherMatch: m.GetOther(), Cookie: f.Cookie}
	if e, is := segment.EntryOf(f); is {
		describeEntry(info, e)
	}
	if len(m.GetPrefix()) > 0 {
		prefix, _ := evidence.ParsePrefix(m.Prefix) // The voters checked it.
		info.Prefix = prefix.String()
	}
	for _, a := range f.Actions {
		info.Actions = append(info.Actions, actionText(a))
		if info.OutPort == "" {
			info.OutPort = a.GetOutput()
		}
	}
	return info
}

func actionText(a *pb.Action) string {
	switch kind := a.Kind.(type) {
	case *pb.Action_Output:
		return "output:" + kind.Output
	case *pb.Action_PushLabel:
		return fmt.Sprint("push_label:", kind.PushLabel)
	case *pb.Action_PopLabel:
		return "pop_label"
	case *pb.Action_SetLabel:
		return fmt.Sprint("set_label:", kind.SetLabel)
	case *pb.Action_GotoTable:
		return fmt.Sprint("goto_table:", kind.GotoTable)
	}
	return "other:" + a.GetOther()
}
