package check

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unique"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// exports is what the honest controllers gave out at the end of the drill.
type exports struct {
	version     uint64
	named       bool
	controllers []string
	// The flows are read while the log is replayed. These wait for each file's hash, and for the rows of the first.
	sums       map[string]func() (hash, error)
	firstFlows func() (exportedFlows, error)
}

// ahead starts a job, and returns what waits for its result.
func ahead[T any](job func() (T, error)) func() (T, error) {
	await := sync.OnceValues(job)
	go func() { _, _ = await() }()
	return await
}

func (c *checker) listExports() (*exports, error) {
	e := &exports{sums: map[string]func() (hash, error){}}
	if c.exportDir == "" {
		return e, nil
	}
	entries, err := os.ReadDir(c.exportDir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.IsDir() && !c.record.lying(entry.Name(), never) {
			e.controllers = append(e.controllers, entry.Name())
		}
	}
	for i, controller := range e.controllers {
		for _, name := range []string{"links.csv", "flows.csv", "routes.csv"} {
			path := filepath.Join(c.exportDir, controller, name)
			if e.sums[path] = ahead(func() (hash, error) { return hashFile(path) }); i == 0 && name == "flows.csv" {
				e.firstFlows = ahead(func() (exportedFlows, error) { return readExportedFlows(path) })
			}
		}
	}
	// The version is named once for all of them, or else in each folder.
	dir := os.DirFS(c.exportDir)
	whole, _ := fs.Glob(dir, "version") // The patterns are well formed.
	each, _ := fs.Glob(dir, "*/version")
	names := slices.Concat(whole, each)
	if len(names) == 0 {
		return e, nil
	}
	text, err := fs.ReadFile(dir, names[0])
	if err == nil {
		e.version, err = strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	}
	if err != nil {
		return nil, fmt.Errorf("the exports' version: %w", err)
	}
	e.named = true
	return e, nil
}

// place settles the exports' version: the one that they name, or else the log's last.
func (c *checker) place(e *exports) {
	if last := c.last(); !e.named {
		e.version = last
	} else if e.version > last {
		c.violate(Export, "the exports are of version %d, but the log ends at %d", e.version, last)
	}
}

// checkExports compares each export with the model. Files with equal bytes are read as one.
func (c *checker) checkExports(e *exports, r *routes) {
	var first []*history.Read
	checks := map[string]func(path, whose string) error{
		"links.csv": c.checkExportedLinks,
		"flows.csv": func(path, whose string) error {
			read := func() (exportedFlows, error) { return readExportedFlows(path) }
			if filepath.Base(filepath.Dir(path)) == e.controllers[0] {
				read, e.firstFlows = e.firstFlows, nil
			}
			flows, err := read()
			if err == nil {
				c.checkExportedFlows(flows, whose)
			}
			return err
		},
		"routes.csv": func(path, whose string) error {
			answers, err := readExportedRoutes(path, e.version)
			if err != nil {
				return err
			}
			if first == nil {
				first = answers
			} else if !slices.EqualFunc(first, answers, sameAnswer) {
				c.violate(Equal, "%sits routes are not those of %s", whose, e.controllers[0])
			}
			c.checkQuestions(whose, answers)
			r.check(Export, whose, answers, new(newSampler(len(answers), len(c.model.plan.links))))
			return nil
		},
	}
	var files sync.WaitGroup
	defer files.Wait()
	for name, check := range checks {
		files.Go(func() {
			seen := map[hash]bool{}
			for _, controller := range e.controllers {
				path := filepath.Join(c.exportDir, controller, name)
				sum, err := e.sums[path]()
				if err == nil && !seen[sum] {
					seen[sum], err = true, check(path, controller+": ")
				}
				if err != nil {
					c.violate(Export, "%s: %v", controller, err)
				}
				c.count("export files", 1)
			}
		})
	}
}

func hashFile(path string) (hash, error) {
	f, err := os.Open(path)
	if err != nil {
		return hash{}, err
	}
	defer f.Close()
	h := sha256.New()
	_, err = io.Copy(h, f)
	return hash(h.Sum(nil)), err
}

func (c *checker) switchIn(row *netfile.Row, column int) uint32 {
	sw, known := c.model.plan.named[row.Text(column)]
	if !known {
		row.Failf("there is no switch %q", row.Text(column))
	}
	return sw
}

func (c *checker) checkExportedLinks(path, whose string) error {
	const a, aPort, b, bPort, cost, state = 0, 1, 2, 3, 4, 5
	m, listed := c.model, map[port]bool{}
	err := netfile.ReadTable(path, netfile.Schema{Required: []string{"a", "a_port", "b", "b_port", "cost", "state"}}, func(row *netfile.Row) {
		x, y := port{c.switchIn(row, a), strings.Clone(row.Text(aPort))}, port{c.switchIn(row, b), strings.Clone(row.Text(bPort))}
		var said uint32
		if netfile.Keyword(row, state, []string{"up", "down"}) == "up" {
			said = row.Uint(cost, 1, math.MaxUint32)
		}
		if want := m.upCost(x, y); !row.Failed() && said != want {
			c.violate(Export, "%sthe link at %s is %s, but by the log it is %s", whose, m.plan.show(x), linkState(said), linkState(want))
		}
		if i, planned := m.plan.linkAt[x]; planned && x != y && slices.Contains(m.plan.links[i].ends[:], y) {
			listed[x], listed[y] = true, true
		}
	})
	if err != nil {
		return err
	}
	for _, l := range m.plan.links {
		if !listed[l.ends[0]] {
			c.violate(Export, "%sthe link at %s is missing", whose, m.plan.show(l.ends[0]))
		}
	}
	c.count("exported links", len(listed)/2)
	return nil
}

func (p *plan) show(at port) string {
	return fmt.Sprintf("port %q of %s", at.name, p.switches[at.sw].name)
}

func linkState(cost uint32) string {
	if cost == 0 {
		return "down"
	}
	return fmt.Sprint("up at cost ", cost)
}

// exportedFlows holds the rows of a flows.csv, by the name of their switch.
type exportedFlows map[string]*[]exportedFlow

type exportedFlow struct {
	prefix   netip.Prefix
	priority uint32
	out      unique.Handle[string]
}

func readExportedFlows(path string) (exportedFlows, error) {
	const holder, priority, prefix, out = 0, 1, 2, 3
	all := exportedFlows{}
	return all, netfile.ReadTable(path, netfile.Schema{Required: []string{"switch", "priority", "prefix", "out_port"}}, func(row *netfile.Row) {
		rows := all[row.Text(holder)]
		if rows == nil {
			rows = new([]exportedFlow)
			all[strings.Clone(row.Text(holder))] = rows
		}
		*rows = append(*rows, exportedFlow{row.Prefix(prefix), row.Uint(priority, 0, math.MaxUint32), unique.Make(row.Text(out))})
	})
}

func (c *checker) checkExportedFlows(all exportedFlows, whose string) {
	p := c.model.plan
	for name := range all {
		if _, known := p.named[name]; !known {
			c.violate(Export, "%sthere is no switch %q", whose, name)
		}
	}
	c.count("exported flows", c.compareFlows(Export, whose+"the export", func(sw uint32) flowTable {
		rows := *cmp.Or(all[p.switches[sw].name], new([]exportedFlow))
		table := make(flowTable, len(rows))
		for _, f := range rows {
			table[flowKey{priority: f.priority, prefix: f.prefix}] = f.out.Value()
		}
		return table
	}))
}

func readExportedRoutes(path string, version uint64) (answers []*history.Read, err error) {
	const src, dst, cost, switches = 0, 1, 2, 3
	err = netfile.ReadTable(path, netfile.Schema{Required: []string{"src", "dst", "cost", "path"}}, func(row *netfile.Row) {
		a := &history.Read{Src: strings.Clone(row.Text(src)), Dst: strings.Clone(row.Text(dst)), Version: version, Found: row.Text(cost) != ""}
		if a.Found {
			var err error
			a.Cost, err = strconv.ParseUint(row.Text(cost), 10, 64)
			row.Check(cost, err)
			a.Path = strings.Fields(strings.Clone(row.Text(switches)))
		}
		answers = append(answers, a)
	})
	return answers, err
}

// checkQuestions checks that an export answers each question of the workload.
func (c *checker) checkQuestions(whose string, answers []*history.Read) {
	if c.workload() == nil {
		return
	}
	answered := map[workload.Query]bool{}
	for _, a := range answers {
		answered[workload.Query{Src: a.Src, Dst: a.Dst}] = true
	}
	for _, q := range c.workload().Queries {
		if !answered[q] {
			c.violate(Export, "%sthe route from %s to %s is missing", whose, q.Src, q.Dst)
		}
	}
}
