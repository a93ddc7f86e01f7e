package read

import (
	"bufio"
	"encoding/xml"
	"io"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// attribute is one column of the nodes or the edges. An empty value is left out.
type attribute[T any] struct {
	name, kind string
	value      func(T) string
}

var nodeAttributes = []attribute[*client.Switch]{
	{"label", "string", (*client.Switch).GetName},
	{"region", "string", (*client.Switch).GetRegion},
	{"role", "string", (*client.Switch).GetRole},
	{"lat", "double", func(s *client.Switch) string { return degrees(s.Lat) }},
	{"lon", "double", func(s *client.Switch) string { return degrees(s.Lon) }},
	{"revoked", "boolean", func(s *client.Switch) string { return strconv.FormatBool(s.Revoked) }},
	{"silent", "boolean", func(s *client.Switch) string { return strconv.FormatBool(s.Silent) }},
}

var edgeAttributes = []attribute[*client.Link]{
	{"a", "string", (*client.Link).GetA}, // A tool may swap an undirected edge's source and target.
	{"a_port", "string", (*client.Link).GetAPort},
	{"b", "string", (*client.Link).GetB},
	{"b_port", "string", (*client.Link).GetBPort},
	{"cost", "int", exportedCost},
	{"floor", "int", func(l *client.Link) string { return netfile.FormatUint(l.Floor) }},
	{"state", "string", exportedState},
	{"usable", "boolean", func(l *client.Link) string { return strconv.FormatBool(l.Usable) }},
	{"why", "string", exportedWhy},
	{"unvouched", "boolean", func(l *client.Link) string { return strconv.FormatBool(l.Unvouched) }},
	{"duct", "string", (*client.Link).GetDucts},
	{"capacity", "string", func(l *client.Link) string { return netfile.Rate(l.Capacity).String() }},
}

// graphWriter writes the elements one by one, as the XML encoder takes several times as long.
// Its buffer keeps the first error for Flush.
type graphWriter struct{ *bufio.Writer }

// put writes markup and text by turns, and escapes the text.
func (w graphWriter) put(parts ...string) {
	for i, part := range parts {
		if i%2 == 0 {
			_, _ = w.WriteString(part)
		} else {
			_ = xml.EscapeText(w.Writer, []byte(part))
		}
	}
}

func putKeys[T any](w graphWriter, domain string, attributes []attribute[T]) {
	for _, a := range attributes {
		w.put("\n "+`<key id="`, a.name, `" for="`, domain, `" attr.name="`, a.name, `" attr.type="`, a.kind, `"></key>`)
	}
}

func putData[T any](w graphWriter, item T, attributes []attribute[T]) {
	for _, a := range attributes {
		if value := a.value(item); value != "" {
			w.put("\n   "+`<data key="`, a.name, `">`, value, "</data>")
		}
	}
}

func writeGraphML(to io.Writer, network client.Network, asOf client.AsOf) error {
	w := graphWriter{bufio.NewWriterSize(to, 64<<10)}
	w.put(xml.Header + `<graphml xmlns="http://graphml.graphdrawing.org/xmlns">`)
	var policies strings.Builder
	if err := writePolicies(&policies, network); err != nil {
		return err
	}
	graphAttributes := []attribute[*strings.Builder]{{"policies", "string", (*strings.Builder).String}}
	putKeys(w, "graph", graphAttributes)
	putKeys(w, "node", nodeAttributes)
	putKeys(w, "edge", edgeAttributes)
	w.put("\n "+`<graph id="version-`, strconv.FormatUint(asOf.Version, 10), `" edgedefault="undirected">`)
	putData(w, &policies, graphAttributes)
	for _, sw := range network.Switches {
		w.put("\n  "+`<node id="`, sw.Name, `">`)
		putData(w, sw, nodeAttributes)
		w.put("\n  </node>")
	}
	for i, l := range network.Links {
		w.put("\n  "+`<edge id="link:`, strconv.Itoa(i), `" source="`, l.A, `" target="`, l.B, `">`)
		putData(w, l, edgeAttributes)
		w.put("\n  </edge>")
	}
	w.put("\n </graph>\n</graphml>")
	return w.Flush()
}
