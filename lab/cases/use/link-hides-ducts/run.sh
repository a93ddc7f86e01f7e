#!/bin/bash
# The link a:1 lies in the duct "i70". A script asks for that link with `cairnctl link --json`, and for its switch with `switch --json`.
# Right: each answer names the duct.
# CONTROL=1: the same link is read from `links --all --json`.
. "$(dirname "$0")/../../plan/lib.sh"
switches a,west,edge b,west,core c,east,edge
table links a,a_port,b,b_port,cost,duct a,1,b,1,10,i70 b,2,c,1,10, a,2,c,2,50,
lab
ducts() { ctl "$@" --json | jq -c '[.. | objects | select(.a == "a" and .a_port == "1")][0] | if . == null then "no link" else .ducts end'; }
[ "$(ducts links --all)" = '"i70"' ] || unfit "the plan lacks the duct"
if control; then questions=("links --all"); else questions=("link a 1" "switch a"); fi
wrong=
for q in "${questions[@]}"; do
	answer=$(ducts $q); echo "cairnctl $q --json: ducts is $answer"
	case $answer in '"i70"') ;; '""' | null) wrong=1 ;; *) unfit "no answer to $q" ;; esac
done
[ -z "$wrong" ] || bug "a fresh, verified answer says that a link in a duct is in none"
right "each answer names the duct"
