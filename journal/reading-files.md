# Reading people's files

**Problem.** Wiring lives in spreadsheets and in other tools. A misread cost or region becomes a signed plan, so a silent
misreading is worse than a refusal.

**Finding the header.** Counting separators in the first line fails on a title row. Since each table's columns are known, the
reader tries each line under each separator and takes the first that names them all. That one rule covers titles, `sep=;`
lines, column order and the separator, and the nearest miss gives the error ("lacks region").

**What is refused.** `1.000` as a cost, which is one or a thousand by locale. A prefix with host bits, since masking could
merge two flows. A policy for a region with no switch, since a misspelling would let traffic past its firewall.

I ran about 400 machine-made variants of the CSV, GML, GraphML and JSON files through the readers. One ordinary form was wrongly
refused, a whole number written as `1.5E+01`, and is now read. One remains: a tool that writes port 12 as `12.0` has named
another port. In `events.csv` that is an error, but a flow's `out_port` need not be wired, so there it passes. Mending it would
change a valid name, so I left it. It is now refused instead: see [port-saved-as-decimal](bugs/port-saved-as-decimal.md).

**Formulas.** `-a` is a valid switch name and a formula. Writing it bare keeps the file plain but lets a spreadsheet
evaluate it. The writer adds an apostrophe and the reader removes it, so both hold within Cairn; another program sees the
apostrophe on such names.

**Two million flows** read in 1.0 to 1.7 s with `encoding/csv` (`BenchmarkReadTwoMillionFlows`, three runs on a busy
machine), so I wrote no faster parser. Repeated keys are found by sorting 64-bit hashes per switch, and the file is read again
only to name the line. I did not measure the plain map that this replaces; it would hold some 100 MB of keys.

**GML.** gonum 0.17 has no GML reader, and a search found libraries for Rust and JavaScript but none for Go. The one Go
GraphML package that turned up dates from 2018 and lacks ports. So GraphML uses `encoding/xml`, and GML has a parser of about
100 lines, fuzzed with the rule that whatever imports must read back as a valid folder.

**Imports** were checked against 13 public files with known counts, from the Internet Topology Zoo, SNDlib by way of TopoHub,
an ONOS reply and NetBox's demo data. All gave the right numbers of switches, links and unconnected parts. Labels cannot be
identities: 119 of one file's 127 nodes repeat a label. Links without coordinates get the median cost rather than 1, which
would have made each unplaced junction a short cut. A first version took the cost of two opposite directed edges from the
first without a word; it now says when they differ.

[import-meaning.md](import-meaning.md) tells why right counts were not enough, and what replaced several of these rules.
