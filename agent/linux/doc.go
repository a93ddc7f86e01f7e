// Package linux runs a switch's agent on a Linux router, beside whatever does its routing.
//
// It only reports. Its ports are the Ethernet interfaces, and its flows the kernel's routes. It needs CAP_NET_RAW, for
// the handshakes on its links. Linux shows nftables, IPsec and tcx only to a process with CAP_NET_ADMIN. Whatever the agent
// cannot read it reports as such, and no packet through the router then counts as sound.
package linux

import (
	"log/slog"

	"github.com/cairn-sdn/cairn/agent"
)

// Config is what Run needs.
type Config struct {
	// Agent's Driver is set by Run, and it has no Installer.
	Agent agent.Config
	// Interfaces has the patterns, as for path.Match, of those on which to look for neighbours. The default is all.
	Interfaces []string
	// Log may be nil.
	Log *slog.Logger
}
