package importer

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// netBoxSchema has the columns of NetBox's cable import, with the headings of
// its cable table's export as aliases. Each side B column follows its side A.
var netBoxSchema = netfile.Schema{
	Required: []string{"side_a_name", "side_b_name"},
	Optional: []string{"side_a_device", "side_b_device", "side_a_type", "side_b_type", "side_a_site", "side_b_site", "type", "status", "length", "length_unit", "duct"},
	Aliases: map[string]string{
		"Device A": "side_a_device", "Device B": "side_b_device",
		"Side A": "side_a_device", "Side B": "side_b_device",
		"Termination A": "side_a_name", "Termination B": "side_b_name",
		"Site A": "side_a_site", "Site B": "side_b_site", "cf_duct": "duct",
	},
}

const (
	netBoxPort, netBoxDevice, netBoxPortType, netBoxSite    = 0, 2, 4, 6
	netBoxCableType, netBoxStatus, netBoxLength, netBoxUnit = 8, 9, 10, 11
	netBoxDuct                                              = 12
)

// The table's export does not say what kind of port a cable ends at, and a name can only suggest it.
var (
	otherPort     = regexp.MustCompile(`(?i)^(psu?|pem|pwr|power|outlet|inlet|con|console|aux|serial console|tty[a-z]*)([^a-z]|$)|console`)
	inletPort     = regexp.MustCompile(`(?i)^(psu?|pem|pwr|power|inlet)([^a-z]|$)`)
	outletPort    = regexp.MustCompile(`(?i)^(power )?outlet([^a-z]|$)`)
	panelPort     = regexp.MustCompile(`(?i)^(front|rear)([^a-z]|port|$)`)
	passiveDevice = regexp.MustCompile(`(?i)(^|[^a-z])(patch|panel|patchpanel|odf)([^a-z]|$)`)
)

var netBoxStatuses = []string{"connected", "planned", "decommissioning"}

// netBoxReader keeps the cables in service that join one interface to another.
type netBoxReader struct {
	*graph
	// devices has each device that a cable so far ends at, by id.
	devices map[string]attributes
	// sites has, by a device's cell, the site that it was first seen in.
	sites map[string]string
	// panels has the ids of the devices with a front or a rear port.
	panels                         map[string]bool
	idle, others, named, breakouts leftOut
	// untyped has the lines of the cables that are only taken to join interfaces.
	untyped map[int]bool
	// unstated has the lines of the cables that have no status.
	unstated map[int]bool
}

func readNetBox(g *graph, text []byte, byNames bool) error {
	r := &netBoxReader{graph: g, devices: map[string]attributes{}, sites: map[string]string{}, panels: map[string]bool{}, untyped: map[int]bool{}, unstated: map[int]bool{}}
	if err := netfile.ScanTable(bytes.NewReader(text), g.file, netBoxSchema, r.row); err != nil {
		return err
	}
	g.edges = slices.DeleteFunc(g.edges, func(e edge) bool {
		passes := r.untyped[e.line] && (r.panels[e.ends[0].Switch] || r.panels[e.ends[1].Switch])
		if passes {
			r.named.add(e.line)
			delete(r.untyped, e.line)
			delete(r.unstated, e.line)
		}
		return passes
	})
	if r.named.count > 0 && !byNames {
		return fmt.Errorf("the file does not say what kind of port each cable ends at, and the names on %s suggest a console, power or a patch panel. "+
			"If none of those is a link, add --by-names to leave them out. Otherwise add the columns side_a_type and side_b_type, with interface for the ends that count", r.named)
	}
	if len(g.edges) == 0 {
		return errors.New("no connected cable in the file joins one interface to another")
	}
	for _, e := range g.edges {
		for _, end := range e.ends {
			if g.has(end.Switch) {
				continue
			}
			if err := g.addNode(node{id: end.Switch, attrs: r.devices[end.Switch], line: e.line}); err != nil {
				return err
			}
		}
	}
	g.noteLines("planned and decommissioning cables left out", r.idle)
	g.noteLines("cables left out that do not join two interfaces (power, patch panels, circuits)", r.others)
	g.noteLines("cables left out whose names show a power port, a console or a patch panel", r.named)
	g.noteLines("breakout cables left out, since the file does not say which port meets which", r.breakouts)
	g.note("cables taken to join interfaces, since the file has no side_a_type and side_b_type", len(r.untyped))
	g.note("cables with no status, taken to be connected as NetBox would", len(r.unstated))
	return nil
}

// cell returns a cell's text. Some releases export an empty one as a dash.
func cell(row *netfile.Row, column int) string {
	if text := row.Text(column); text != "—" {
		return text
	}
	return ""
}

func (r *netBoxReader) row(row *netfile.Row) {
	if row.Heading(netBoxDevice) == "" || row.Heading(netBoxDevice+1) == "" {
		row.Failf("the file does not say which device each end is on. In NetBox, choose Export and then All Data, or add the columns Device A and Device B to the table")
		return
	}
	// A cable in NetBox always has a status, so an export without it has lost that. To its import, none means connected.
	if cell(row, netBoxStatus) == "" && isExported(row, 0) {
		row.Failf("the file does not say whether this cable is connected or only planned. In NetBox, choose Export and then All Data, or add the column Status to the table")
		return
	}
	if cell(row, netBoxStatus) != "" && netfile.Keyword(row, netBoxStatus, netBoxStatuses) != "connected" {
		r.idle.add(row.Line())
		return
	}
	if !isInterface(row, 0) || !isInterface(row, 1) || isPower(row) {
		r.others.add(row.Line())
		return
	}
	e := edge{line: row.Line()}
	var untyped, other, breakout bool
	for side := range e.ends {
		// Device names are unique only within a site.
		device, site, port := cell(row, netBoxDevice+side), cell(row, netBoxSite+side), row.Text(netBoxPort+side)
		id := strings.TrimSpace(site + " " + device)
		if device == "" {
			row.Check(netBoxDevice+side, errors.New("the cell is empty, but an interface belongs to a device"))
		}
		r.checkSite(row, device, site)
		breakout = breakout || isList(port)
		if isExported(row, side) {
			device, port = withoutRemark(device), withoutRemark(port)
		}
		if len(r.devices) > MaxNodes {
			row.Failf("the file has more than %d devices, which is the limit", MaxNodes)
		} else if r.devices[id] == nil {
			r.devices[id] = attributes{"label": device, "site": site}
		}
		if row.Text(netBoxPortType+side) == "" {
			r.panels[id] = r.panels[id] || panelPort.MatchString(port) || passiveDevice.MatchString(device)
			untyped, other = true, other || r.panels[id] || otherPort.MatchString(port)
		}
		e.ends[side] = netfile.Port{Switch: id, Name: port}
	}
	switch {
	case breakout:
		r.breakouts.add(row.Line())
	case other:
		r.named.add(row.Line())
	default:
		r.keep(row, e, untyped)
	}
}

// checkSite refuses a slip in a site's name, which would make two switches of one device.
func (r *netBoxReader) checkSite(row *netfile.Row, device, site string) {
	first, seen := r.sites[device]
	if !seen {
		r.sites[device] = site
	} else if site != first && (site == "" || first == "" || netfile.Skeleton(site) == netfile.Skeleton(first)) {
		row.Failf("%.80q is in the site %.80q here, and in %.80q above; spell the two alike", device, site, first)
	}
}

func (r *netBoxReader) keep(row *netfile.Row, e edge, untyped bool) {
	for side, end := range e.ends {
		row.Check(netBoxPort+side, netfile.CheckLabel(end.Name))
	}
	row.RefuseGrouped(netBoxLength)
	length := cell(row, netBoxLength)
	if unit := row.Text(netBoxUnit); length != "" && unit != "" {
		length = netfile.FormatFloat(row.Float(netBoxLength, 0, netfile.MaxCost)) + " " + unit
	} else if !math.IsNaN(number(strings.Replace(length, ",", ".", 1))) {
		row.Failf("the length %s has no unit; add the column length_unit, or remove the lengths", length)
	}
	if located, failed := errors.AsType[*netfile.Error](r.addEdge(e, attributes{"length": length, "duct": cell(row, netBoxDuct)})); failed {
		row.Failf("%w", located.Err)
	}
	if untyped {
		r.untyped[e.line] = true
	}
	if cell(row, netBoxStatus) == "" {
		r.unstated[e.line] = true
	}
}

// isExported tells the columns of NetBox's export from those of its import.
func isExported(r *netfile.Row, side int) bool {
	return strings.HasPrefix(strings.ToLower(r.Heading(netBoxPort+side)), "termination")
}

func isInterface(r *netfile.Row, side int) bool {
	portType := strings.TrimPrefix(strings.ToLower(r.Text(netBoxPortType+side)), "dcim.")
	return portType == "interface" || portType == "" && cell(r, netBoxDevice+side) != ""
}

// isPower goes by the cable's type. One with no types at all must run from a power supply to an outlet.
func isPower(r *netfile.Row) bool {
	if kind := cell(r, netBoxCableType); kind+r.Text(netBoxPortType)+r.Text(netBoxPortType+1) != "" {
		return strings.EqualFold(kind, "power")
	}
	a, b := r.Text(netBoxPort), r.Text(netBoxPort+1)
	return inletPort.MatchString(a) && outletPort.MatchString(b) || inletPort.MatchString(b) && outletPort.MatchString(a)
}

// withoutRemark takes off what the export adds in brackets: a port's label, or a device's asset tag.
func withoutRemark(text string) string {
	if name, _, found := strings.Cut(text, " ("); found && strings.HasSuffix(text, ")") {
		return name
	}
	return text
}

// isList reports whether a cell has a comma outside brackets, as between the several ends on one side of a cable.
func isList(text string) bool {
	depth := 0
	for _, c := range text {
		switch {
		case c == '(':
			depth++
		case c == ')':
			depth--
		case c == ',' && depth <= 0:
			return true
		}
	}
	return false
}
