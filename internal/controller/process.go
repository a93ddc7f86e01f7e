package controller

import (
	"log/slog"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// reservedFiles is what the log, the peers, their handshakes and the monitoring may need.
const reservedFiles = 768

// fileBudget shares out the open-file limit, so that no number of switches or readers can leave the
// disk or the peers without a descriptor.
type fileBudget struct{ limit, switches, readers int }

func shareFiles(limit int) fileBudget {
	free := limit - min(reservedFiles, limit/2)
	readers := min(free/4, 4096)
	return fileBudget{limit, free - readers, readers}
}

// check says so if there is no room for this controller's share of the switches.
func (b fileBudget) check(p *plan.Plan, log *slog.Logger) {
	homed := reporter.MostHomed(p.Roster(), p.NumSwitches())
	if b.switches < homed {
		log.Error("the open-file limit is too low for this controller's switches: raise it with ulimit -n, or LimitNOFILE under systemd",
			"limit", b.limit, "wanted", 2*homed+reservedFiles, "switches", homed, "room_for", b.switches)
	}
}
