package controller

// reservedFiles is what the log, the peers, their handshakes and the monitoring may need.
const reservedFiles = 768

// fileBudget shares out the open-file limit, so that no number of switches or readers can leave the
// disk or the peers without a descriptor.
type fileBudget struct{ switches, readers int }

func shareFiles(limit int) fileBudget {
	free := limit - min(reservedFiles, limit/2)
	readers := min(free/4, 4096)
	return fileBudget{free - readers, readers}
}
