# Sourced first by a case that needs an earlier release: that of the commit RELEASE, or else 13b75d06.
# Unless RELEASED names the folder of its programs, this builds them from the checkout's history.
RELEASE=${RELEASE:-13b75d06}
if [ -z "$RELEASED" ]; then
	old=$(mktemp -d) || exit 2
	trap 'rm -rf "$old"' EXIT
	git -C "${2:-$(dirname "$0")/../../../..}" archive "$RELEASE" | tar -x -C "$old" && go build -C "$old" -buildvcs=false -o bin/ ./cmd/cairn{,ctl,-agent} ||
		{ echo "SET-UP FAILED: $RELEASE cannot be built"; exit 2; }
	RELEASED=$old/bin bash "$0" "$@"; exit
fi
