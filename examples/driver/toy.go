package main

import (
	"encoding/json"
	"errors"
	"iter"
	"log"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/table"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Each datagram starts with one of these.
const linkFrame, servicePacket = 0, 1

// toy is a switch and its agent.Driver.
type toy struct {
	ports map[string]*net.UDPConn
	agent *agent.Agent
	// deliver gets the packets of the services that end here.
	deliver func(table.Circuit, packet)

	mu    sync.Mutex
	flows map[netip.Prefix]*pb.Flow
	// decided is what the controllers have said, and table the same, decoded.
	decided     table.Decided
	table       table.Table
	adjacencies map[agent.Adjacency][]string
}

func newToy() *toy {
	return &toy{
		ports: map[string]*net.UDPConn{}, flows: map[netip.Prefix]*pb.Flow{}, decided: table.Decided{},
		deliver: func(to table.Circuit, p packet) { log.Printf("delivered at %s, for %s: %s", to.Port, p.To, p.Text) },
	}
}

// Ports gives no costs, so each link takes its planned one.
func (t *toy) Ports() (ports []agent.Port) {
	for name := range t.ports {
		ports = append(ports, agent.Port{Name: name, Light: true})
	}
	return ports
}

func (t *toy) Flows() iter.Seq[*pb.Flow] {
	t.mu.Lock()
	defer t.mu.Unlock()
	flows := slices.AppendSeq(conditions(), maps.Values(t.flows))
	for _, item := range t.table.Items() {
		flows = append(flows, item.Entry().Flow())
	}
	return slices.Values(flows)
}

func (t *toy) Send(port string, frame []byte) { t.write(port, linkFrame, frame) }

func (t *toy) write(port string, kind byte, data []byte) {
	_, _ = t.ports[port].Write(append([]byte{kind}, data...)) // A link may lose it.
}

func (t *toy) addPort(text string) error {
	name, addresses, _ := strings.Cut(text, "=")
	localText, remoteText, _ := strings.Cut(addresses, ",")
	local, localErr := netip.ParseAddrPort(localText)
	remote, remoteErr := netip.ParseAddrPort(remoteText)
	if err := errors.Join(localErr, remoteErr); err != nil {
		return err
	}
	conn, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(local), net.UDPAddrFromAddrPort(remote))
	t.ports[name] = conn
	return err
}

// listen reads each port until stop is called.
func (t *toy) listen() (stop func()) {
	for name, conn := range t.ports {
		go func() {
			for frame := make([]byte, 1<<16); ; {
				n, err := conn.Read(frame)
				if errors.Is(err, net.ErrClosed) {
					return
				}
				if n > 0 {
					t.receive(name, frame[0], frame[1:n])
				}
			}
		}()
	}
	return func() {
		for _, conn := range t.ports {
			_ = conn.Close()
		}
	}
}

func (t *toy) receive(port string, kind byte, data []byte) {
	var p packet
	if kind == linkFrame {
		t.agent.Deliver(port, data)
	} else if json.Unmarshal(data, &p) == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.shuts(port) {
			t.forward(p)
		}
	}
}

// obey sends a packet, or changes the flow table and tells the agent, under one lock so that the order is the same.
func (t *toy) obey(line string, tag agent.Tag) error {
	words := strings.Fields(line)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(words) == 4 && words[0] == "send" {
		to, err := netip.ParseAddr(words[2])
		t.admit(table.Circuit{Port: words[1]}, packet{To: to, Text: words[3]})
		return err
	}
	adding, deleting := len(words) == 3 && words[0] == "add", len(words) == 2 && words[0] == "delete"
	if !adding && !deleting {
		return errors.New(`expected "add PREFIX PORT", "delete PREFIX" or "send PORT ADDRESS WORD"`)
	}
	prefix, err := netip.ParsePrefix(words[1])
	if err != nil {
		return err
	}
	prefix = prefix.Masked()
	flow := &pb.Flow{Priority: uint32(prefix.Bits()), Match: &pb.Match{Prefix: agent.PrefixBytes(prefix)}}
	if deleting {
		delete(t.flows, prefix)
		return t.agent.DeleteFlow(flow, tag)
	}
	if t.ports[words[2]] == nil {
		return errors.New("no such port")
	}
	flow.Actions = []*pb.Action{{Kind: &pb.Action_Output{Output: words[2]}}}
	t.flows[prefix] = flow
	return t.agent.SetFlow(flow, tag)
}
