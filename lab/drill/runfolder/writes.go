package runfolder

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// LabApplication may use the whole network, and is for whoever runs the lab.
const LabApplication = "lab"

// maxApplications keeps each one's prefixes apart.
const maxApplications = 255

// Writes is the applications' load.
type Writes struct {
	Applications []string
	// Rate is the writes a second of all together, until Span.
	Rate int
	Span time.Duration
	// Ends are the switches at which services start and end.
	Ends []string
}

func chooseWrites(w *workload.Workload, o Options) Writes {
	writes := Writes{Rate: o.WriteRate, Span: w.Span()}
	if o.WriteRate == 0 {
		return writes
	}
	for i := range o.Applications {
		writes.Applications = append(writes.Applications, fmt.Sprint("app", i+1))
	}
	isEdge := func(s netfile.Switch) bool { return s.Role == netfile.Edge }
	hasEdges := slices.ContainsFunc(w.Network.Switches, isEdge)
	for _, s := range w.Network.Switches {
		if isEdge(s) || !hasEdges {
			writes.Ends = append(writes.Ends, s.Name)
		}
	}
	return writes
}

// Application returns an application in a site, and its client.
func (s *Sites) Application(site, name string) (*client.Application, *client.Client, error) {
	writerPath, readerPath := install.ApplicationKeyPaths(string(s.dir), name)
	var texts []string
	for _, path := range []string{writerPath, readerPath} {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		texts = append(texts, string(text))
	}
	c, err := client.New(texts[1], s.Lineage().Bytes(), client.WithDial(s.Dialer(site)), client.WithTrustSaver(s.followBytes))
	if err != nil {
		return nil, nil, err
	}
	app, err := c.Application(texts[0])
	return app, c, err
}
