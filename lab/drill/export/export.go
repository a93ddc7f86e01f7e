// Package export reads the final view from each controller into CSV files.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/process/opaque"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const routesFile, versionFile, failureFile = "routes.csv", "version", "first-try"

var (
	linkColumns  = []string{"a", "a_port", "b", "b_port", "cost", "state"}
	flowColumns  = []string{"switch", "priority", "prefix", "out_port"}
	routeColumns = []string{"src", "dst", "cost", "path"}
)

const (
	// linksAtOnce bounds the memory, at about a kilobyte for each. Flows stream, and take none.
	linksAtOnce = 6_000_000
	holdEvery   = 10 * time.Second
)

const up, down = "up", "down"

// Write makes a folder in dir for each named controller, all at the newest version. It returns that
// version, and an error for each controller that could not be read.
func Write(ctx context.Context, c *client.Client, names []string, w *workload.Workload, dir string) (version uint64, err error) {
	if version, err = sharedVersion(ctx, c, names); err != nil {
		return 0, fmt.Errorf("no final version could be read: %w", err)
	}
	// The client keeps the plan, which each source would otherwise fetch. If this fails, they do.
	_, _, _ = c.Plan(ctx, client.At(version))
	defer c.Release(version)
	errs := make([]error, len(names))
	var reading sync.WaitGroup
	rowOf, room := rowsOf(w.Network), make(chan struct{}, max(1, linksAtOnce/(1+len(w.Network.Links))))
	for i, name := range names {
		reading.Go(func() {
			s := source{c, []client.ReadOption{client.At(version), client.From(name)}, filepath.Join(dir, name), rowOf, room}
			err := s.write(ctx, w, version)
			if errors.Is(err, client.ErrUnavailable) {
				// A large export keeps this machine so busy that a connection may be given up, and a source has no other to turn to.
				// The export is still to be checked, and the failure is kept for the verdict on reads.
				err = errors.Join(os.WriteFile(filepath.Join(s.dir, failureFile), []byte(err.Error()), 0o644), s.write(ctx, w, version))
			}
			if err != nil {
				errs[i] = errors.Join(fmt.Errorf("%s could not be exported: %w", name, err), os.RemoveAll(s.dir))
			}
		})
	}
	reading.Wait()
	return version, errors.Join(errs...)
}

// Failures describes the reads that failed in the exports in dir, and were tried again.
func Failures(dir string) (failures []string) {
	paths, _ := fs.Glob(os.DirFS(dir), "*/"+failureFile) // The pattern is well formed.
	for _, p := range paths {
		why, _ := os.ReadFile(filepath.Join(dir, p)) // It has failed, whatever the reason.
		failures = append(failures, fmt.Sprintf("the export of %s took a second try: %s", filepath.Dir(p), why))
	}
	return failures
}

// sharedVersion has all the controllers hold one new version. One that is catching up leaps over
// versions, so it may take a few tries. After the last, those that still lack it fail to be exported.
func sharedVersion(ctx context.Context, c *client.Client, names []string) (uint64, error) {
	const tries = 4
	for try := 1; ; try++ {
		held, err := c.Hold(ctx)
		lacks := func(name string) bool {
			_, err := c.Hold(ctx, client.At(held.Version), client.From(name))
			if err == nil {
				c.Release(held.Version) // The first hold keeps it there too.
			}
			return err != nil
		}
		if err != nil || try == tries || !slices.ContainsFunc(names, lacks) {
			return held.Version, err
		}
		c.Release(held.Version)
	}
}

// source is one controller at one version.
type source struct {
	*client.Client
	from []client.ReadOption
	dir  string
	// rowOf numbers the input's links, without their costs. A source has a place in room while it holds a whole network.
	rowOf map[netfile.Link]int
	room  chan struct{}
}

func rowsOf(input *netfile.Network) map[netfile.Link]int {
	rowOf := make(map[netfile.Link]int, len(input.Links))
	for i, l := range input.Links {
		l.Cost = 0
		rowOf[l] = i
	}
	return rowOf
}

// awaitRoom keeps the version held for as long as other sources are ahead.
func (s source) awaitRoom(ctx context.Context) error {
	for {
		select {
		case s.room <- struct{}{}:
			return nil
		case <-time.After(holdEvery):
			if _, err := s.Version(ctx, s.from...); err != nil {
				return err
			}
		}
	}
}

func (s source) write(ctx context.Context, w *workload.Workload, version uint64) error {
	if err := os.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	// The log may go on after the export, which must not be judged by what came later.
	if err := os.WriteFile(filepath.Join(s.dir, versionFile), fmt.Appendln(nil, version), 0o644); err != nil {
		return err
	}
	if err := s.writeRoutes(ctx, w.Queries); err != nil {
		return err
	}
	// The flows need no room, so they keep the cores busy while the links wait for it.
	var group errgroup.Group
	group.Go(func() error { return s.writeLinks(ctx) })
	group.Go(func() error { return s.writeFlows(ctx) })
	group.Go(func() error { return s.writePaths(ctx) })
	return group.Wait()
}

func (s source) writeFlows(ctx context.Context) error {
	var readErr error
	err := netfile.WriteTable(filepath.Join(s.dir, netfile.FlowsFile), flowColumns, func(t *netfile.TableWriter) {
		_, readErr = s.AllFlows(ctx, func(sw string, f *client.Flow) error {
			if f.Entry == "" {
				t.Row(sw, netfile.FormatUint(f.Priority), f.Prefix, f.OutPort)
			}
			return nil
		}, s.from...)
	})
	return cmp.Or(readErr, err)
}

func (s source) writePaths(ctx context.Context) error {
	signed, _, err := s.Plan(ctx, s.from...)
	if err != nil {
		return err
	}
	all, _, err := s.PlannedServices(ctx, s.from...)
	for _, g := range opaque.Open(signed).Grants() {
		own, _, listErr := s.ListServices(ctx, g.Name, s.from...)
		all, err = append(all, own...), cmp.Or(err, listErr)
	}
	if err != nil {
		return err
	}
	return netfile.WriteTable(filepath.Join(s.dir, result.PathsFile), []string{"name", "path"}, func(t *netfile.TableWriter) {
		for _, service := range all {
			t.Row(path.Join(service.Application, service.Name), strings.Join(service.Path, " "))
		}
	})
}

// writeLinks keeps the order of the input's rows and ends. A link that is down has its planned cost.
func (s source) writeLinks(ctx context.Context) error {
	if err := s.awaitRoom(ctx); err != nil {
		return err
	}
	defer func() { <-s.room }()
	network, _, err := s.Network(ctx, s.from...)
	if err != nil {
		return err
	}
	byRow := make(map[int]*client.Link, len(network.Links))
	for i, l := range network.Links {
		row, planned := s.rowOf[netfile.Link{A: l.B, APort: l.BPort, B: l.A, BPort: l.APort}]
		if planned {
			l.A, l.APort, l.B, l.BPort = l.B, l.BPort, l.A, l.APort
		} else if row, planned = s.rowOf[netfile.Link{A: l.A, APort: l.APort, B: l.B, BPort: l.BPort}]; !planned {
			row = len(s.rowOf) + i
		}
		byRow[row] = l
	}
	return netfile.WriteTable(filepath.Join(s.dir, netfile.LinksFile), linkColumns, func(t *netfile.TableWriter) {
		for _, row := range slices.Sorted(maps.Keys(byRow)) {
			l := byRow[row]
			cost, state := l.Floor, down
			if l.Up {
				cost, state = l.Cost, up
			}
			t.Row(l.A, l.APort, l.B, l.BPort, netfile.FormatUint(cost), state)
		}
	})
}

func (s source) writeRoutes(ctx context.Context, queries []workload.Query) (err error) {
	pairs := make([]client.Pair, len(queries))
	for i, q := range queries {
		pairs[i] = client.Pair(q)
	}
	var routes []client.Route
	if len(pairs) > 0 {
		if routes, err = s.Routes(ctx, pairs, s.from...); err != nil {
			return err
		}
	}
	return netfile.WriteTable(filepath.Join(s.dir, routesFile), routeColumns, func(t *netfile.TableWriter) {
		for i, r := range routes {
			var cost string
			if r.Found {
				cost = strconv.FormatUint(r.Cost, 10)
			}
			t.Row(pairs[i].Src, pairs[i].Dst, cost, strings.Join(r.Path, " "))
		}
	})
}
