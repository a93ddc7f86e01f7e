package main

import (
	"maps"
	"slices"
	"strings"
)

// reach names, by their tags or first words, the rules that each kind of episode or load is there to try. "" stands for any run.
var reach = map[string][]string{
	"": {
		"P1 P49", "P1 one block", "P2 P24", "P3 P11", "P3 P32", "P8 P67", "P33 P137", "P33 P189", "P50", "P52 a linearizable read has all before", "P60 P61",
		"P76 P82", "P108", "P109", "P118 a version", "P143", "P147", "P151",
	},
	"wipe":       {"P37"},
	"rollback":   {"P37"},
	"recover":    {"P182"},
	"steal":      {"P228", "P87 a key"},
	"oneway":     {"P85"},
	"remnant":    {"P35"},
	"powercut":   {"P3 P34 after"},
	"-lines":     {"P231"},
	"-bandwidth": {"P232", "P233", "P234"},
	"-history":   {"P235", "P236"},
}

// reached fails a run that ended, but never checked a rule that it is there to try.
func (v *verdict) reached(kinds []string) *verdict {
	checked := slices.Collect(maps.Keys(v.checks))
	for _, kind := range append(kinds, "") {
		for _, tag := range reach[kind] {
			tried := slices.ContainsFunc(checked, func(rule string) bool { return strings.HasPrefix(rule, tag+" ") })
			v.expect("each rule that the run is to try has been checked", tried || len(v.Stuck) > 0, "no rule %q was checked, for %q", tag, kind)
		}
	}
	return v
}

// asked lists the kinds of episode and load that the flags ask for.
func asked() []string {
	kinds := strings.FieldsFunc(*only, func(r rune) bool { return strings.ContainsRune(",+/", r) })
	for flag, set := range map[string]bool{"-lines": *withLines, "-bandwidth": *bandwidth, "-history": *history} {
		if set {
			kinds = append(kinds, flag)
		}
	}
	return kinds
}
