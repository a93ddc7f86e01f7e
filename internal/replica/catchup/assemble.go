package catchup

import (
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Ask puts a request to some party, and returns nil once take has accepted a reply.
type Ask func(request *pb.CatchupRequest, take func(*pb.CatchupReply) error) error

// Assemble fetches the view of a verified header one piece at a time, but for what it shares with a base.
func Assemble(h cert.Header, base merkle.Tree, ask Ask) (*view.View, error) {
	pieces := merkle.NewAssembler(h.Root, base)
	for want := pieces.Next(); want != nil; want = pieces.Next() {
		piece := &pb.PieceRequest{Root: h.Root[:], Part: want.Request()}
		request := &pb.CatchupRequest{Epoch: h.Epoch, Height: h.Version(), Kind: &pb.CatchupRequest_Piece{Piece: piece}}
		if err := ask(request, func(reply *pb.CatchupReply) error { return pieces.Add(want, reply.GetPiece()) }); err != nil {
			return nil, err
		}
	}
	tree, _ := pieces.Tree() // Every want has been met.
	return view.FromTree(tree, h.Version(), h.Time, nil)
}
