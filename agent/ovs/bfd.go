package ovs

import (
	"context"
	"fmt"
	"maps"
	"net"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// DefaultBFD is the time between BFD packets unless another is set.
	DefaultBFD = 10 * time.Millisecond
	// NoBFD leaves a silent cut to the keep-alives.
	NoBFD time.Duration = -1

	maxBFD = time.Second
	// missedBFD packets in a row send a port's traffic to its bypass.
	missedBFD = 4
	// bfdOwner is a key that Open vSwitch ignores. It tells the agent's settings from the operator's.
	bfdOwner = "cairn"
)

func checkBFD(every time.Duration) error {
	if every != NoBFD && (every < time.Millisecond || every > maxBFD) {
		return fmt.Errorf("the time between BFD packets is from 1ms to %v, not %v", maxBFD, every)
	}
	return nil
}

func bfdSettings(every time.Duration) textMap {
	// The address has a label's mark. So a fence drops the packets where no session takes them, and a session takes no host's.
	ms, address := strconv.FormatInt(every.Milliseconds(), 10), net.HardwareAddr{mark, 0xca, 0x12, 0, 0, 1}.String()
	return textMap{
		bfdOwner: "true", "enable": "true", "min_tx": ms, "min_rx": ms, "mult": strconv.Itoa(missedBFD),
		"bfd_local_dst_mac": address, "bfd_remote_dst_mac": address,
	}
}

func (r *row) hasOperatorsBFD() bool { return len(r.BFD) > 0 && r.BFD[bfdOwner] == "" }

// runBFD keeps a session on just the ports whose gates are open, where both ends will have one. So even a
// neighbour whose agent is dead stays on its bypass while the gate is shut.
func (s *session) runBFD(ctx context.Context, db database, interfaces []row) error {
	var updates []operation
	s.mu.Lock()
	for _, r := range interfaces {
		n, want := openflow.FromShort(r.Ofport), textMap{}
		if l := s.links[n]; s.bfd != NoBFD && l.far&frame.RefusesBFD == 0 && s.isOpen(s.ports.numbered[n]) {
			want = bfdSettings(s.bfd)
		}
		if told := s.gates != nil || s.bfd == NoBFD; told && !r.hasOperatorsBFD() && !maps.Equal(r.BFD, want) {
			updates = append(updates, updateInterface(r.Name, "bfd", want))
		}
	}
	s.mu.Unlock()
	if len(updates) == 0 {
		return nil
	}
	_, err := db.transact(ctx, updates...)
	return err
}
