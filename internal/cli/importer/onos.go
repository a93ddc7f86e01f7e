package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// maxONOSItem bounds one link, device or other value, which is decoded whole.
const maxONOSItem = 1 << 20

type onosDevice struct {
	ID          string
	Annotations map[string]any
}

type onosLinkItem struct {
	Src, Dst    onosEnd
	Type, State string
	Annotations map[string]any
}

type onosEnd struct {
	Device string
	Port   any // a string, or in some releases a number
}

// onosNamedPort is how ONOS writes a port whose interface's name it knows: "[eth1](1)".
var onosNamedPort = regexp.MustCompile(`^\[(.*)\]\((\d+)\)$`)

// onosReader reads the reply to /onos/v1/links, which may have been merged with the reply to /onos/v1/devices.
type onosReader struct {
	*graph
	text    []byte
	window  io.LimitedReader
	decoder *json.Decoder
	// line is that of text[counted].
	line, counted int
	// names gives the interface's name for a device and a port's number.
	names     map[netfile.Port]string
	hostLinks int
}

func readONOS(g *graph, text []byte) error {
	r := &onosReader{graph: g, text: text, window: io.LimitedReader{R: bytes.NewReader(text)}, line: 1, names: map[netfile.Port]string{}}
	r.decoder = json.NewDecoder(&r.window)
	r.decoder.UseNumber()
	if err := r.reply(); err != nil {
		if _, located := errors.AsType[*netfile.Error](err); located {
			return err
		} else if r.window.N == 0 {
			return r.errorf(r.line, "a value is longer than %d MiB", maxONOSItem>>20)
		}
		return r.errorf(r.line, "not an ONOS links reply: %w", err)
	}
	// An inactive link gives way to an active one, wherever that is in the file.
	slices.SortStableFunc(g.edges, func(a, b edge) int { return cmp.Compare(rank(a), rank(b)) })
	for i := range g.edges {
		for side := range g.edges[i].ends {
			end := &g.edges[i].ends[side]
			if end.Name = cmp.Or(r.names[*end], end.Name); !g.has(end.Switch) {
				if err := g.addNode(node{id: end.Switch, line: g.edges[i].line}); err != nil {
					return err
				}
			}
		}
	}
	g.note("links to hosts left out", r.hostLinks)
	return nil
}

func rank(e edge) int {
	if e.stale {
		return 1
	}
	return 0
}

// more reports whether the open list or object has another item, and moves the line and the window to it.
func (r *onosReader) more() bool {
	r.window.N = maxONOSItem
	more := r.decoder.More()
	next := len(r.text) - len(bytes.TrimLeft(r.text[r.decoder.InputOffset():], ", \t\r\n"))
	if next > r.counted {
		r.line, r.counted = r.line+bytes.Count(r.text[r.counted:next], []byte("\n")), next
	}
	return more
}

// items reads a list or an object, and calls item to read each thing in it.
func (r *onosReader) items(opening json.Delim, item func() error) error {
	r.window.N = maxONOSItem
	token, err := r.decoder.Token()
	if err == nil && token != opening {
		return fmt.Errorf("expected %v, found %.80v", opening, token)
	}
	for err == nil && r.more() {
		err = item()
	}
	if err == nil {
		_, err = r.decoder.Token()
	}
	return err
}

func (r *onosReader) reply() error {
	hasLinks := false
	err := r.items('{', func() error {
		switch key, err := r.decoder.Token(); {
		case err != nil:
			return err
		case key == "links":
			hasLinks = true
			return r.items('[', r.link)
		case key == "devices":
			return r.items('[', r.device)
		}
		return r.decoder.Decode(new(json.RawMessage))
	})
	switch {
	case err != nil:
		return err
	case r.more():
		return r.errorf(r.line, "the file holds more than one JSON value; merge them into one object")
	case !hasLinks:
		return errors.New(`it has no "links" list; import the reply to /onos/v1/links`)
	}
	return nil
}

func (r *onosReader) device() error {
	var d onosDevice
	if err := r.decoder.Decode(&d); err != nil {
		return err
	}
	attrs, err := onosAttributes(d.Annotations)
	return cmp.Or(err, r.addNode(node{id: d.ID, attrs: attrs, line: r.line}))
}

func (r *onosReader) link() error {
	var l onosLinkItem
	if err := r.decoder.Decode(&l); err != nil {
		return err
	}
	if l.Type == "EDGE" {
		r.hostLinks++
		return nil
	}
	if l.Src.Device == "" || l.Dst.Device == "" {
		return r.errorf(r.line, "the link lacks src.device or dst.device, so this is not an ONOS links reply")
	}
	src, srcErr := r.port(l.Src)
	dst, dstErr := r.port(l.Dst)
	attrs, err := onosAttributes(l.Annotations)
	if err := cmp.Or(srcErr, dstErr, err); err != nil {
		return r.errorf(r.line, "%w", err)
	}
	return r.addEdge(edge{ends: [2]netfile.Port{src, dst}, line: r.line, oneWay: true, stale: l.State == "INACTIVE"}, attrs)
}

// port returns an end by its number, since one port may come with its name in one link and without in the opposite.
func (r *onosReader) port(e onosEnd) (netfile.Port, error) {
	p := netfile.Port{Switch: e.Device}
	switch value := e.Port.(type) {
	case nil:
	case string, json.Number:
		p.Name = fmt.Sprint(value)
	default:
		return p, fmt.Errorf("the port of %.80q is neither text nor a number", e.Device)
	}
	m := onosNamedPort.FindStringSubmatch(p.Name)
	if m == nil {
		return p, nil
	}
	p.Name = m[2]
	if err := netfile.CheckLabel(m[1]); err != nil {
		return p, fmt.Errorf("port %w", err)
	}
	if old, named := r.names[p]; named && old != m[1] {
		return p, fmt.Errorf("port %s of %.80q is named both %q and %q", p.Name, p.Switch, old, m[1])
	}
	r.names[p] = m[1]
	return p, nil
}

func onosAttributes(annotations map[string]any) (attributes, error) {
	attrs := attributes{}
	for key, value := range annotations {
		if value == nil {
			continue
		}
		text, isText := value.(string)
		if !isText {
			encoded, _ := json.Marshal(value) // It was decoded from JSON.
			text = string(encoded)
		}
		if err := attrs.set(key, text); err != nil {
			return nil, err
		}
	}
	return attrs, nil
}
