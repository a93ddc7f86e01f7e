package importer

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

const (
	// maxXMLToken bounds one tag or run of text. It is room for an image that yEd has embedded.
	maxXMLToken = 16 << 20
	// maxXMLAttributes bounds those of one element. The decoder keeps the name spaces among them.
	maxXMLAttributes = 256
	maxXMLKeys       = 10_000
)

// graphMLReader gathers a document's graphs, nested ones too, into one.
type graphMLReader struct {
	*graph
	window  io.LimitedReader
	decoder *xml.Decoder
	depth   int
	// line is where the latest token began.
	line                       int
	names                      map[string]string // by key id
	nodeDefaults, edgeDefaults attributes
}

func readGraphML(g *graph, text []byte) error {
	r := &graphMLReader{graph: g, window: io.LimitedReader{R: bytes.NewReader(text)}, names: map[string]string{}, nodeDefaults: attributes{}, edgeDefaults: attributes{}}
	r.decoder = xml.NewDecoder(&r.window)
	r.decoder.CharsetReader = charsetReader
	_, err := r.content(func(root xml.StartElement) error {
		if root.Name.Local != "graphml" {
			return fmt.Errorf("the document is <%.80s>, not <graphml>", root.Name.Local)
		}
		return r.children(r.topLevel)
	})
	if _, located := errors.AsType[*netfile.Error](err); located {
		return err
	}
	if syntax, ok := errors.AsType[*xml.SyntaxError](err); ok {
		return r.errorf(syntax.Line, "%s", syntax.Msg)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return r.errorf(r.line, "%w", err)
}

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

func attr(element xml.StartElement, name string) string {
	for _, a := range element.Attr {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

// content returns the text of the open element. Child must read each element in it to its end.
func (r *graphMLReader) content(child func(xml.StartElement) error) (string, error) {
	if r.depth++; r.depth > maxDepth {
		return "", fmt.Errorf("elements are nested more than %d deep", maxDepth)
	}
	var text strings.Builder
	for {
		r.window.N = maxXMLToken
		r.line, _ = r.decoder.InputPos()
		token, err := r.decoder.Token()
		if r.window.N == 0 {
			return "", fmt.Errorf("a tag or its text is longer than %d MiB", maxXMLToken>>20)
		}
		switch token := token.(type) {
		case xml.CharData:
			if text.Len() > 0 || len(bytes.TrimSpace(token)) > 0 {
				text.Write(token)
			}
		case xml.StartElement:
			if len(token.Attr) > maxXMLAttributes {
				return "", fmt.Errorf("an element has more than %d attributes", maxXMLAttributes)
			}
			err = child(token)
		case xml.EndElement:
			r.depth--
			return text.String(), nil
		}
		if err != nil {
			return "", err
		}
	}
}

func (r *graphMLReader) children(child func(xml.StartElement) error) error {
	_, err := r.content(child)
	return err
}

func (r *graphMLReader) skip(xml.StartElement) error { return r.children(r.skip) }

func (r *graphMLReader) topLevel(e xml.StartElement) error {
	switch e.Name.Local {
	case "key":
		return r.key(e)
	case "graph":
		return r.subgraph(e)
	}
	return r.skip(e)
}

func (r *graphMLReader) key(e xml.StartElement) error {
	id, domain := attr(e, "id"), cmp.Or(attr(e, "for"), "all")
	switch {
	case id == "":
		return errors.New("the key has no id")
	case len(r.nodes)+len(r.edges) > 0:
		return errors.New("the key comes after the graph that it is for; move it above")
	case len(r.names) == maxXMLKeys:
		return fmt.Errorf("the file has more than %d keys", maxXMLKeys)
	}
	r.names[id] = cmp.Or(attr(e, "attr.name"), id)
	return r.children(func(child xml.StartElement) error {
		value, err := r.content(r.skip)
		if child.Name.Local == "default" && (domain == "node" || domain == "all") {
			err = cmp.Or(err, r.nodeDefaults.set(r.names[id], value))
		}
		if child.Name.Local == "default" && (domain == "edge" || domain == "all") {
			err = cmp.Or(err, r.edgeDefaults.set(r.names[id], value))
		}
		return err
	})
}

func (r *graphMLReader) subgraph(start xml.StartElement) error {
	directed, own := attr(start, "edgedefault") == "directed", attributes{}
	err := r.children(func(e xml.StartElement) error {
		switch e.Name.Local {
		case "node":
			return r.node(e)
		case "edge":
			return r.edge(e, directed)
		case "data":
			return r.data(e, own, r.skip)
		case "hyperedge":
			return errors.New("the graph has a hyperedge, but a link has exactly two ends")
		}
		return r.skip(e)
	})
	r.policies += own["policies"]
	return err
}

func (r *graphMLReader) data(e xml.StartElement, attrs attributes, child func(xml.StartElement) error) error {
	value, err := r.content(child)
	key := attr(e, "key")
	return cmp.Or(err, attrs.set(cmp.Or(r.names[key], key), value))
}

func (a attributes) fill(defaults attributes) {
	for key, value := range defaults {
		a[key] = cmp.Or(a[key], value)
	}
}

func (r *graphMLReader) node(start xml.StartElement) error {
	n, place := node{id: attr(start, "id"), attrs: attributes{}, line: r.line}, len(r.nodes)
	if attr(start, "yfiles.foldertype") != "" {
		n.kind = groupNode
	}
	if err := r.addNode(n); err != nil {
		return err
	}
	// yEd keeps a node's labels inside its drawing. The first is its name.
	var drawn string
	var drawing func(xml.StartElement) error
	drawing = func(e xml.StartElement) error {
		text, err := r.content(drawing)
		if e.Name.Local == "NodeLabel" {
			drawn = cmp.Or(drawn, strings.TrimSpace(text))
		}
		return err
	}
	err := r.children(func(e xml.StartElement) error {
		switch e.Name.Local {
		case "data":
			return r.data(e, n.attrs, drawing)
		case "graph":
			r.nodes[place].kind = max(n.kind, parentNode)
			return r.subgraph(e)
		}
		return r.skip(e)
	})
	n.attrs.fill(attributes{"label": drawn})
	n.attrs.fill(r.nodeDefaults)
	return err
}

func (r *graphMLReader) edge(start xml.StartElement, directed bool) error {
	e, attrs := edge{line: r.line, oneWay: directed}, attributes{}
	e.ends = [2]netfile.Port{{Switch: attr(start, "source"), Name: attr(start, "sourceport")}, {Switch: attr(start, "target"), Name: attr(start, "targetport")}}
	if own := attr(start, "directed"); own != "" {
		e.oneWay = own == "true" || own == "1"
	}
	err := r.children(func(child xml.StartElement) error {
		if child.Name.Local == "data" {
			return r.data(child, attrs, r.skip)
		}
		return r.skip(child)
	})
	if err != nil {
		return err
	}
	attrs.fill(r.edgeDefaults)
	return r.addEdge(e, attrs)
}
