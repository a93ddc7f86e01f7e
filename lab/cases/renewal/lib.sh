# Sourced by NAME/run.sh. Adds to ../ovs/lib.sh, which says what is needed, a change that renews the tags.
RENEWAL=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
. "$RENEWAL/../ovs/lib.sh"; . "$LIB/probe.sh"
# visitor: adds a reader's key, which nobody uses, under the name VISITOR
visitor() {
	VISITOR=visitor$((++VISITORS))
	"$BIN/cairnctl" keygen reader $VISITOR $VISITOR > keygen.log 2>&1 || broken "no key: $(cat keygen.log)"
	change --add $VISITOR/$VISITOR.pub
}
# renew: removes that key. With CONTROL=1 it adds another instead, which renews nothing.
renew() { if control; then visitor; else change --remove-key $VISITOR; fi; say "the plan has changed"; }
# hops SERVICE: the switches of its path
hops() { ctl trace "$1" --json | jq -r '.ways[0].path | join(" ")'; }
goes() { [ "$(hops "$1")" = "$2" ]; }
