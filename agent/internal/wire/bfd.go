package wire

import (
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

const (
	// DefaultBFD is the time between BFD packets unless another is set.
	// Of a cut in one direction the sender learns up to five of them later, and the bridge needs the rest of 50 ms.
	DefaultBFD = 8 * time.Millisecond
	// NoBFD leaves a silent cut to the keep-alives.
	NoBFD time.Duration = -1

	maxBFD = time.Second
	// MissedBFD packets in a row send a port's traffic to its backup.
	MissedBFD = 4
	// BFDOwner is a key that Open vSwitch ignores. It tells the agent's settings from the operator's.
	BFDOwner = "cairn"
)

// CheckBFD says what is wrong with a time between BFD packets.
func CheckBFD(every time.Duration) error {
	if every != NoBFD && (every < time.Millisecond || every > maxBFD) {
		return fmt.Errorf("the time between BFD packets is from 1ms to %v, not %v", maxBFD, every)
	}
	return nil
}

// BFDSettings returns an interface's, as the database has them.
func BFDSettings(every time.Duration) map[string]string {
	// The address has Cairn's mark. So a bridge drops the packets where no session takes them, and a session takes no host's.
	ms, address := strconv.FormatInt(every.Milliseconds(), 10), net.HardwareAddr{pipeline.Mark, 0xca, 0x12, 0, 0, 1}.String()
	return map[string]string{
		BFDOwner: "true", "enable": "true", "min_tx": ms, "min_rx": ms, "mult": strconv.Itoa(MissedBFD),
		"bfd_local_dst_mac": address, "bfd_remote_dst_mac": address,
	}
}
