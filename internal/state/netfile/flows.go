package netfile

import (
	"hash/maphash"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

var flowsSchema = Schema{Required: []string{"switch", "priority", "prefix", "out_port"}}

// ReadFlows reads and checks the flows of n from the folder dir, in the file's
// order. A folder without flows.csv has none.
func ReadFlows(dir string, n *Network) ([]Flow, error) {
	var flows []Flow
	err := ScanFlows(dir, n, func(f Flow) {
		if len(flows) == cap(flows) {
			flows = slices.Grow(flows, len(flows)) // append's gentler growth copies millions of rows five times
		}
		flows = append(flows, f)
	})
	if err != nil {
		return nil, err
	}
	return flows, nil
}

// ScanFlows is [ReadFlows] for a caller that keeps only some of the flows. A
// repeated key is reported after visit has seen every flow.
func ScanFlows(dir string, n *Network, visit func(Flow)) error {
	// A set of two million keys would cost more than reading them. So keep a
	// hash of each, and read the file again only if two of a switch's are equal.
	path, seed := filepath.Join(dir, FlowsFile), maphash.MakeSeed()
	hashes := make([][]uint64, len(n.Switches))
	err := scanFlowRows(path, n, func(_ *Row, holder int, f Flow) {
		hashes[holder] = append(hashes[holder], maphash.Comparable(seed, flowKey{holder, f.Priority, f.Prefix}))
		visit(f)
	})
	if err != nil {
		return err
	}
	suspects := map[int]bool{}
	for holder, list := range hashes {
		slices.Sort(list)
		if len(slices.Compact(list)) < len(list) {
			suspects[holder] = true
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	seen := firstLines[flowKey]{}
	return scanFlowRows(path, n, func(r *Row, holder int, f Flow) {
		if !suspects[holder] {
			return
		}
		if line, taken := seen.claim(r, flowKey{holder, f.Priority, f.Prefix}); taken {
			r.Failf("%s already has a flow for %s at priority %d, on line %d", f.Switch, f.Prefix, f.Priority, line)
		}
	})
}

type flowKey struct {
	holder   int
	priority uint32
	prefix   netip.Prefix
}

// scanFlowRows visits each well-formed row. The flows share their strings, so
// that they do not keep the file's text in memory.
func scanFlowRows(path string, n *Network, visit func(r *Row, holder int, f Flow)) error {
	const holder, priority, prefix, outPort = 0, 1, 2, 3
	index, ports, suspect, wired := n.Index(), map[string]string{}, map[string]bool{}, sync.OnceValue(n.Wired)
	return ReadOptionalTable(path, flowsSchema, func(r *Row) {
		place := index[r.Switch(holder, index)]
		f := Flow{Priority: r.Uint(priority, 0, MaxPriority), Prefix: r.Prefix(prefix), OutPort: ports[r.Text(outPort)]}
		if f.OutPort == "" {
			f.OutPort = strings.Clone(r.Label(outPort))
			ports[f.OutPort] = f.OutPort
			if _, is := unformat(f.OutPort); is {
				suspect[f.OutPort] = true
			}
		}
		if suspect[f.OutPort] {
			out := Port{r.Text(holder), f.OutPort}
			if plain, _ := out.Unformatted(); !wired()[out] {
				r.reject(outPort, "has no link, and looks like a spreadsheet's way to write "+plain.Name)
			}
		}
		if !r.Failed() {
			f.Switch = n.Switches[place].Name
			visit(r, place, f)
		}
	})
}

// WriteFlows stores flows in the folder dir, which must exist.
func WriteFlows(dir string, flows []Flow) error {
	return WriteTable(filepath.Join(dir, FlowsFile), flowsSchema.Required, func(t *TableWriter) {
		for _, f := range flows {
			t.Row(f.Switch, FormatUint(f.Priority), f.Prefix.String(), f.OutPort)
		}
	})
}
