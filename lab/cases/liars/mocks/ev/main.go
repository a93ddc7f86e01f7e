// The stand-in for one controller. It tells one provable lie, with or without a trick that spoils the proof.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/cases/liars/mocks/peer"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func main() {
	dir := flag.String("dir", "t", "the trial cluster")
	name := flag.String("as", "c7", "the controller to stand in for")
	lie := flag.String("lie", "forge", "forge, or cuts")
	trick := flag.String("trick", "", "decoy, stamp, or none")
	flag.Parse()
	l := peer.New(*dir, *name, make(chan struct{}, 1))
	var others []ident.Member
	for _, m := range l.Roster.Members {
		if m.ID != l.ID {
			others = append(others, m.ID)
		}
	}
	var term uint64
	var head cert.Header
	var tip lanes.Position
	hear := func(from ident.Member, m *pb.PeerMessage) {
		if ping := m.GetPing(); ping != nil { // A leader that does not answer is passed over at once.
			l.Send(&pb.PeerMessage{Kind: &pb.PeerMessage_Pong{Pong: &pb.Pong{Nonce: ping.Nonce}}}, from)
		}
		if t := max(m.GetPing().GetTerm(), m.GetTermEnd().GetTerm()+uint64(len(m.GetTermEnd().GetVotes())/5)); t > term {
			term, tip = t, lanes.Position{}
		}
		if h, err := cert.ParseHeader(m.GetCertificate().GetHeader()); err == nil && m.GetCertificate().Kind == cert.Commit && h.Height > head.Height {
			head = h
		}
	}
	for told, next := 0, time.Now(); ; time.Sleep(2 * time.Millisecond) {
		for l.Mesh.Drain(hear) > 0 {
			continue
		}
		switch {
		case *lie == "cuts" && term > 0 && l.Roster.Leader(term) == l.ID && told < 30:
			// Two cuts for one term and height. With the trick they name two incarnations, which no voter checks.
			for i := range uint64(2) {
				stamp := &pb.Stamp{Incarnation: l.Roster.Member(l.ID).FirstIncarnation}
				if *trick == "stamp" {
					stamp.Incarnation += i
				}
				cut := &pb.Cut{Epoch: l.Roster.Epoch, Term: term, Height: 2, Parent: make([]byte, 32), Time: int64(i), Stamp: stamp,
					From: lanes.WirePositions(make([]lanes.Position, l.Roster.N()))}
				l.Send(lanes.CutMessage(l.Roster.Epoch, term, lanes.SignCut(l.Signer, cut)), others...)
			}
			if told++; told == 1 { // They are sent again for voters that enter the term later.
				fmt.Println("signed two rival cuts for height 2 of term", term)
			}
		case *lie == "forge" && time.Now().After(next):
			l.Send(&pb.PeerMessage{Kind: &pb.PeerMessage_Ping{Ping: &pb.Ping{Term: term, Committed: &pb.Mark{Epoch: l.Roster.Epoch}}}}, others...)
			l.Mesh.Flush()
			old := head.Height
			time.Sleep(50 * time.Millisecond)
			for l.Mesh.Drain(hear) > 0 {
				continue
			}
			if head.Height == old {
				continue
			}
			// The first boot of switch 0, which that switch did not sign, in a batch that is signed under the newest certified root.
			body := must.Get((&pb.Report{Generation: 1, Boot: 1, Nonce: peer.Random(16)}).MarshalVT())
			entries, stamp := [][]byte{evidence.Wrap(evidence.KindReport, peer.Random(64), body)}, &pb.Stamp{Incarnation: l.Roster.Member(l.ID).FirstIncarnation}
			switch *trick {
			case "decoy": // An invalid entry that is no report goes first.
				entries = append([][]byte{evidence.Wrap(evidence.KindProof)}, entries...)
			case "stamp":
				stamp.Pardon = 1
			}
			b := l.SignBatch(&pb.Batch{Version: head.Version(), Root: head.Root[:], Stamp: stamp, Entries: entries}, cert.EntryIDs(entries))
			if err := cert.VerifyBatch(l.Cluster, l.Roster.Key(l.ID), b, cert.EntryIDs(entries)); err != nil {
				log.Fatal(err)
			}
			id := lanes.ID{Owner: l.ID, From: tip, Length: 128, Digest: lanes.Digest(b, 128)}
			l.Send(lanes.BatchMessage(l.Roster.Epoch, term, id, b), others...)
			tip, next = id.To(), time.Now().Add(2*time.Second)
			fmt.Println("signed a batch with a forged report, under the root of version", head.Version())
		}
		l.Mesh.Flush()
	}
}
