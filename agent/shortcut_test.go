package agent

import (
	"bytes"
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/transport"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAReportGoesByDatagramOnlyWhileThoseAreAnswered(t *testing.T) {
	home, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer home.Close()
	var key [transport.ChannelKeySize]byte
	far, received := transport.NewChannel(1, key, true), make(chan []byte)
	s := &shortcut{
		channel: transport.NewChannel(1, key, false), address: home.LocalAddr().(*net.UDPAddr), closed: t.Context().Done(),
		receive: func(frame []byte) { received <- frame },
	}
	report := &pb.SwitchMessage{Kind: &pb.SwitchMessage_Report{Report: []byte("report")}}
	if s.send(report) {
		t.Fatal("a report went before any probe was answered")
	}
	probe := make([]byte, transport.MaxDatagram)
	n, from, _ := home.ReadFromUDP(probe)
	if _, _, err := far.Open(bytes.Clone(probe[:n])); err != nil {
		t.Fatal(err)
	}
	if _, _, err := far.Open(probe[:n]); err == nil {
		t.Error("a datagram is taken twice")
	}
	long := bytes.Repeat([]byte("receipt"), 400)
	for _, message := range [][]byte{nil, long} {
		for part := range transport.Parts(message) {
			_, _ = home.WriteToUDP(far.Seal(nil, message, part), from)
		}
	}
	if !bytes.Equal(<-received, long) || !s.send(report) || s.settle(nil, Status{Unconfirmed: 1}) != nil {
		t.Fatal("the working channel is not used")
	}
	if again := s.settle(nil, Status{Unconfirmed: 1, Overdue: true}); !bytes.Equal(again, transport.AppendMessage(nil, report)) || s.send(report) {
		t.Error("an overdue report does not fall back to TLS")
	}
}
