package importer

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/cairn-sdn/cairn/internal/netfile"
)

type xmlDocument struct {
	XMLName xml.Name   `xml:"graphml"`
	Keys    []xmlKey   `xml:"key"`
	Graphs  []xmlGraph `xml:"graph"`
}

type xmlKey struct {
	ID      string `xml:"id,attr"`
	Name    string `xml:"attr.name,attr"`
	For     string `xml:"for,attr"`
	Default string `xml:"default"`
}

type xmlGraph struct {
	EdgeDefault string `xml:"edgedefault,attr"`
	Nodes       []struct {
		ID     string     `xml:"id,attr"`
		Data   []xmlData  `xml:"data"`
		Graphs []xmlGraph `xml:"graph"`
	} `xml:"node"`
	Edges      []xmlEdge  `xml:"edge"`
	Hyperedges []struct{} `xml:"hyperedge"`
}

// Edges and data are most of a file, so they are read from the tokens, without reflection.

type xmlEdge struct {
	ends     [2]netfile.Port
	directed string
	data     []xmlData
}

type xmlData struct {
	key, value string
	// label is a node's label, which yEd keeps inside its drawing.
	label string
}

func attr(element xml.StartElement, name string) string {
	for _, a := range element.Attr {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

// content returns the text of the open element. Child must read each element in it to its end.
func content(d *xml.Decoder, child func(xml.StartElement) error) (string, error) {
	var text strings.Builder
	for {
		token, err := d.Token()
		switch token := token.(type) {
		case xml.CharData:
			if text.Len() > 0 || len(bytes.TrimSpace(token)) > 0 {
				text.Write(token)
			}
		case xml.StartElement:
			err = child(token)
		case xml.EndElement:
			return text.String(), nil
		}
		if err != nil {
			return "", err
		}
	}
}

// UnmarshalXML implements xml.Unmarshaler.
func (e *xmlEdge) UnmarshalXML(d *xml.Decoder, start xml.StartElement) error {
	e.ends = [2]netfile.Port{{Switch: attr(start, "source"), Name: attr(start, "sourceport")}, {Switch: attr(start, "target"), Name: attr(start, "targetport")}}
	e.directed = attr(start, "directed")
	var usual [8]xmlData
	data := usual[:0]
	_, err := content(d, func(child xml.StartElement) error {
		if child.Name.Local != "data" {
			return d.Skip()
		}
		var datum xmlData
		err := datum.UnmarshalXML(d, child)
		data = append(data, datum)
		return err
	})
	e.data = slices.Clone(data)
	return err
}

// UnmarshalXML implements xml.Unmarshaler.
func (x *xmlData) UnmarshalXML(d *xml.Decoder, start xml.StartElement) (err error) {
	x.key = attr(start, "key")
	x.value, err = content(d, func(child xml.StartElement) error {
		drawing := struct {
			Label string `xml:"NodeLabel"`
		}{x.label}
		err := d.DecodeElement(&drawing, &child)
		x.label = drawing.Label
		return err
	})
	return err
}

// graphMLReader gathers a document's graphs, nested ones too, into one.
type graphMLReader struct {
	graph
	names                      map[string]string // by key id
	nodeDefaults, edgeDefaults attributes
}

func readGraphML(text []byte) (*graph, error) {
	decoder := xml.NewDecoder(bytes.NewReader(text))
	decoder.CharsetReader = charsetReader
	var doc xmlDocument
	if err := decoder.Decode(&doc); err != nil {
		return nil, err
	}
	r := &graphMLReader{names: map[string]string{}, nodeDefaults: attributes{}, edgeDefaults: attributes{}}
	for _, key := range doc.Keys {
		r.names[key.ID] = cmp.Or(key.Name, key.ID)
		if key.For == "node" || key.For == "all" || key.For == "" {
			r.nodeDefaults.set(r.names[key.ID], key.Default)
		}
		if key.For == "edge" || key.For == "all" || key.For == "" {
			r.edgeDefaults.set(r.names[key.ID], key.Default)
		}
	}
	if len(r.nodeDefaults)+len(r.edgeDefaults) > maxDefaults {
		return nil, fmt.Errorf("more than %d keys have a default", maxDefaults)
	}
	return &r.graph, r.addGraphs(doc.Graphs)
}

// maxDefaults bounds what is copied to every node and edge.
const maxDefaults = 64

func charsetReader(charset string, input io.Reader) (io.Reader, error) {
	if strings.HasPrefix(strings.ToLower(charset), "utf-16") {
		return input, nil // decoded already, by its byte-order mark
	}
	encoding, err := htmlindex.Get(charset)
	if err != nil {
		return nil, err
	}
	return encoding.NewDecoder().Reader(input), nil
}

func (r *graphMLReader) addGraphs(graphs []xmlGraph) error {
	for _, g := range graphs {
		if len(g.Hyperedges) > 0 {
			return errors.New("the graph has a hyperedge, but a link has exactly two ends")
		}
		for _, n := range g.Nodes {
			r.nodes = append(r.nodes, node{n.ID, r.attributes(n.Data, r.nodeDefaults)})
			if err := r.addGraphs(n.Graphs); err != nil {
				return err
			}
		}
		r.edges = slices.Grow(r.edges, len(g.Edges))
		for i, e := range g.Edges {
			r.edges = append(r.edges, edge{
				ends:   e.ends,
				attrs:  r.attributes(e.data, r.edgeDefaults),
				oneWay: e.directed == "true" || e.directed == "" && g.EdgeDefault == "directed",
				where:  fmt.Sprintf("the edge from %.80q to %.80q", e.ends[0].Switch, e.ends[1].Switch),
			})
			g.Edges[i].data = nil // The collector may have it.
		}
	}
	return nil
}

func (r *graphMLReader) attributes(data []xmlData, defaults attributes) attributes {
	attrs := maps.Clone(defaults)
	for _, d := range data {
		attrs.set(cmp.Or(r.names[d.key], d.key), d.value)
		attrs.set("label", d.label)
	}
	return attrs
}
