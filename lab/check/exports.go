package check

import (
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

	"github.com/cairn-sdn/cairn/internal/netfile"
	"github.com/cairn-sdn/cairn/lab/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// exports is what the honest controllers gave out at the end of the drill.
type exports struct {
	version     uint64
	named       bool
	controllers []string
}

func (c *checker) listExports() (*exports, error) {
	e := new(exports)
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
	if last := uint64(max(len(c.log), 1) - 1); !e.named {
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
		"flows.csv": c.checkExportedFlows,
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
				sum, err := hashFile(path)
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

func (c *checker) checkExportedFlows(path, whose string) error {
	const holder, priority, prefix, out = 0, 1, 2, 3
	type flow struct {
		prefix   netip.Prefix
		priority uint32
		out      unique.Handle[string]
	}
	rows := make([][]flow, len(c.model.plan.switches))
	err := netfile.ReadTable(path, netfile.Schema{Required: []string{"switch", "priority", "prefix", "out_port"}}, func(row *netfile.Row) {
		f := flow{row.Prefix(prefix), row.Uint(priority, 0, math.MaxUint32), unique.Make(row.Text(out))}
		if sw := c.switchIn(row, holder); !row.Failed() {
			rows[sw] = append(rows[sw], f)
		}
	})
	if err != nil {
		return err
	}
	c.count("exported flows", c.compareFlows(Export, whose+"the export", func(sw uint32) flowTable {
		table := make(flowTable, len(rows[sw]))
		for _, f := range rows[sw] {
			table[flowKey{priority: f.priority, prefix: f.prefix}] = f.out.Value()
		}
		return table
	}))
	return nil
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
	if c.workload == nil {
		return
	}
	answered := map[workload.Query]bool{}
	for _, a := range answers {
		answered[workload.Query{Src: a.Src, Dst: a.Dst}] = true
	}
	for _, q := range c.workload.Queries {
		if !answered[q] {
			c.violate(Export, "%sthe route from %s to %s is missing", whose, q.Src, q.Dst)
		}
	}
}
