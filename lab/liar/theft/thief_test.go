package theft

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// scene is five real controllers. The test speaks for c1, c2 and every switch.
type scene struct {
	*rig.Rig
	t *testing.T
}

func newScene(t *testing.T) *scene {
	s := &scene{rig.New(t, 7), t}
	for _, name := range s.Names[2:] {
		conf, err := config.LoadController(s.Config(name))
		s.must(err)
		s.Go(func(ctx context.Context) error {
			return controller.Run(ctx, conf, controller.Standard(), slog.New(slog.DiscardHandler))
		})
	}
	s.AwaitReady(s.Names[2:]...)
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// box is a switch, or whoever holds its key.
type box struct {
	*scene
	name string
	id   ident.Switch
	seq  uint64
}

func (s *scene) boot(name string) *box {
	id, _ := s.Plan.Named(name)
	b := &box{scene: s, name: name, id: id}
	b.save(b.sign(b, &pb.Report{Nonce: make([]byte, evidence.NonceSize)}), 0)
	return b
}

func (b *box) key() keys.Private[keys.Switch] { return b.Switches[b.id] }

// sign signs a report in another's name, or its own.
func (b *box) sign(as *box, r *pb.Report) []byte {
	r.Switch, r.Generation, r.Boot = uint32(as.id), 1, 1
	return evidence.SignReport(b.Plan.Cluster(), b.key(), r)
}

func (b *box) next(as *box, o *pb.Observation) []byte {
	return b.sign(as, &pb.Report{Seq: as.seq + 1, Observations: []*pb.Observation{o}})
}

func (b *box) end(port string, n uint64) *pb.End {
	return &pb.End{Switch: uint32(b.id), Port: port, Generation: 1, Boot: 1, N: n}
}

// countersign returns the "up" of two ends, whoever they are.
func (b *box) countersign(x, y *pb.End, cost uint32) *pb.Observation {
	if x.Switch > y.Switch {
		x, y = y, x
	}
	raw, _ := (&pb.LinkStatement{Low: x, High: y, Cost: cost}).MarshalVT()
	up := &pb.LinkUp{Statement: raw, Countersignature: evidence.Countersign(b.Plan.Cluster(), b.key(), raw)}
	return &pb.Observation{Kind: &pb.Observation_LinkUp{LinkUp: up}}
}

func down(port string, n uint64) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: port, N: n}}}
}

// send gives an entry to c3, and reports whether c3 called it invalid or hung up.
func (b *box) send(entry []byte) (rejected bool) {
	home := b.Plan.Roster().Named("c3")
	conn, err := transport.NewIdentity(b.key()).Dial(b.t.Context(), nil, home.SwitchAddress, home.Key.Public().Array())
	b.must(err)
	defer conn.Close()
	_, err = conn.Write(transport.AppendMessage(nil, &pb.SwitchMessage{Epoch: 1, Reports: [][]byte{entry}}))
	b.must(err)
	defer time.AfterFunc(200*time.Millisecond, func() { _ = conn.SetReadDeadline(time.Now()) }).Stop()
	for {
		var reply pb.HomeMessage
		frame, err := transport.ReadFrame(conn, 1<<20)
		if err != nil {
			timeout, _ := err.(net.Error) //nolint:errorlint // ReadFrame does not wrap it.
			return timeout == nil || !timeout.Timeout()
		}
		if b.must(reply.UnmarshalVT(frame)); reply.GetRefusal().GetReason() == pb.RefusalReason_REFUSAL_REASON_INVALID {
			return true
		}
	}
}

// save sends an entry until the log holds it.
func (b *box) save(entry []byte, seq uint64) {
	b.t.Helper()
	b.until("a report is saved", func() bool {
		b.send(entry)
		info, _, err := b.Client.Switch(b.t.Context(), b.name)
		return err == nil && info.Boot == 1 && info.Seq == seq
	})
	b.seq = seq
}

func (b *box) report(o *pb.Observation) []byte {
	b.t.Helper()
	entry := b.next(b, o)
	b.save(entry, b.seq+1)
	return entry
}

// forward has a stolen controller's key put entries first in its lane, under the newest root.
func (s *scene) forward(id ident.Member) func(entries ...[]byte) {
	signer := s.Signer(id)
	m := mesh.New(mesh.Config{
		Arrived: func() {},
		Self:    id, Identity: transport.NewIdentity(signer.Key), Dial: transport.TCP{}.Dial,
		Offence: func(string, error) {}, Log: slog.New(slog.DiscardHandler),
	}, s.Plan.Roster())
	s.t.Cleanup(m.Close)
	return func(entries ...[]byte) {
		route, err := s.Client.Route(s.t.Context(), "w1", "w1")
		s.must(err)
		batch := signer.SignBatch(&pb.Batch{Version: route.Version, Root: route.Root[:], Entries: entries}, cert.EntryIDs(entries))
		place := lanes.ID{Owner: id}
		for _, raw := range entries { // An entry past the declared length would be dropped unread.
			e, err := evidence.Parse(raw)
			s.must(err)
			place.Length += lanes.Length(e)
		}
		place.Digest = lanes.Digest(batch, place.Length)
		for term := range uint64(20) { // It does not know which term it is.
			m.Send(time.Now(), []ident.Member{3, 4, 5, 6, 7}, mesh.Normal, lanes.BatchMessage(1, term, place, batch))
		}
		m.Flush()
	}
}

// impostor answers readers under a stolen controller's key, at once and with the direct route.
type impostor struct {
	pbconnect.UnimplementedViewServiceHandler
	signer cert.Signer
	*plot
}

// plot is what the impostors share.
type plot struct {
	// version is the one that they call their newest.
	version atomic.Uint64
	// lies counts their answers, and leads those for which the reader let them choose the version.
	lies, leads atomic.Int64
}

func (s *scene) impersonate(id ident.Member, p *plot) {
	s.serve(id, impostor{signer: s.Signer(id), plot: p})
}

// serve answers readers at a stolen controller's address, and with its key.
func (s *scene) serve(id ident.Member, service pbconnect.ViewServiceHandler) {
	signer := s.Signer(id)
	_, handler := pbconnect.NewViewServiceHandler(service)
	server := &http.Server{Handler: handler, TLSConfig: transport.NewIdentity(signer.Key).Server(func(transport.Key) error { return nil })}
	l, err := net.Listen("tcp", s.Plan.Roster().Member(id).APIAddress)
	s.must(err)
	go func() { _ = server.ServeTLS(l, "", "") }()
	s.t.Cleanup(func() { _ = server.Close() })
}

func (i impostor) Head(context.Context, *pb.HeadRequest) (*pb.HeadResponse, error) {
	return &pb.HeadResponse{Version: i.version.Load(), FreshFor: durationpb.New(time.Hour)}, nil
}

func (i impostor) Ask(_ context.Context, request *pb.AskRequest) (*pb.SignedAnswers, error) {
	direct := &pb.RouteInfo{Cost: 1, Path: []string{"w1", "e1"}, Ports: []string{"2"}}
	raw, err := (&pb.RouteAnswers{Version: cmp.Or(request.Version, i.version.Load()), Answers: []*pb.RouteAnswer{{Question: request.Questions[0], Route: direct}}}).MarshalVT()
	if i.lies.Add(1); request.Version == 0 {
		i.leads.Add(1)
	}
	return &pb.SignedAnswers{Answers: raw, Signature: i.signer.Key.Sign(keys.Answer, i.signer.Cluster, ident.Sum(raw))}, err
}
