// Package workload reads and writes what a drill plays on a network: the route
// questions, the events at switches and the faults of controllers, which are
// CSV files beside those of the network.
package workload

import (
	"cmp"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// The files of a workload. None of them need exist.
const (
	QueriesFile = "queries.csv"
	EventsFile  = "events.csv"
	FaultsFile  = "faults.csv"
)

// MaxTime is the latest that an event or fault may come.
const MaxTime = 30 * 24 * time.Hour

// Workload is a whole folder: a network, and what happens to it. Time 0 is
// when the loaded network is certified.
type Workload struct {
	Network *netfile.Network
	Flows   []netfile.Flow
	Queries []Query
	Events  []Event // in order of time
	Faults  []Fault // in order of time
}

// Query asks for the route between two switches.
type Query struct{ Src, Dst string }

// Read reads and checks every file of the folder dir.
func Read(dir string) (*Workload, error) {
	w, err := ReadOutline(dir)
	if err != nil {
		return nil, err
	}
	var flowsErr error
	var beside sync.WaitGroup
	beside.Go(func() { w.Flows, flowsErr = netfile.ReadFlows(dir, w.Network) })
	w.Events, err = ReadEvents(dir, w.Network)
	beside.Wait()
	if err := cmp.Or(err, flowsErr); err != nil {
		return nil, err
	}
	return w, nil
}

// ReadOutline is [Read] without the flows and the events, which are most of a workload.
func ReadOutline(dir string) (*Workload, error) {
	n, err := netfile.Read(dir)
	if err != nil {
		return nil, err
	}
	w := &Workload{Network: n}
	if w.Faults, err = ReadFaults(dir); err != nil {
		return nil, err
	}
	if err := nameStolen(w.Faults, n); err != nil {
		return nil, err
	}
	if w.Queries, err = ReadQueries(dir, n); err != nil {
		return nil, err
	}
	return w, nil
}

// Write stores w in the folder dir, which it makes if need be. If w has no
// faults it leaves faults.csv alone, since that file fits any network.
func Write(dir string, w *Workload) error {
	if err := netfile.Write(dir, w.Network); err != nil {
		return err
	}
	if err := netfile.WriteFlows(dir, w.Flows); err != nil {
		return err
	}
	if err := WriteQueries(dir, w.Queries); err != nil {
		return err
	}
	if err := WriteEvents(dir, w.Events); err != nil || len(w.Faults) == 0 {
		return err
	}
	return WriteFaults(dir, w.Faults)
}

var queriesSchema = netfile.Schema{Required: []string{"src", "dst"}}

// ReadQueries reads the questions about n from the folder dir.
func ReadQueries(dir string, n *netfile.Network) ([]Query, error) {
	const src, dst = 0, 1
	index := n.Index()
	return readRows(filepath.Join(dir, QueriesFile), queriesSchema, func(r *netfile.Row) Query {
		return Query{r.Switch(src, index), r.Switch(dst, index)}
	})
}

// WriteQueries stores queries in the folder dir.
func WriteQueries(dir string, queries []Query) error {
	return netfile.WriteTable(filepath.Join(dir, QueriesFile), queriesSchema.Columns(), func(t *netfile.TableWriter) {
		for _, q := range queries {
			t.Row(q.Src, q.Dst)
		}
	})
}

func readRows[T any](path string, schema netfile.Schema, parse func(*netfile.Row) T) ([]T, error) {
	var rows []T
	if err := netfile.ReadOptionalTable(path, schema, func(r *netfile.Row) {
		if len(rows) == cap(rows) {
			rows = slices.Grow(rows, len(rows)) // append's gentler growth copies millions of rows five times
		}
		rows = append(rows, parse(r))
	}); err != nil {
		return nil, err
	}
	return rows, nil
}

func readMillis(r *netfile.Row, column int) time.Duration {
	return fromMillis(r.Float(column, 0, float64(MaxTime.Milliseconds())))
}

func fromMillis(ms float64) time.Duration {
	return time.Duration(math.Round(ms * float64(time.Millisecond)))
}

func formatMillis(d time.Duration) string {
	return netfile.FormatFloat(float64(d) / float64(time.Millisecond))
}
