# Sourced first by a case that needs the programs of 13b75d06. Unless RELEASED names their folder, it builds them from the checkout's history.
if [ -z "$RELEASED" ]; then
	old=$(mktemp -d) || exit 2
	trap 'rm -rf "$old"' EXIT
	git -C "${2:-$(dirname "$0")/../../../..}" archive 13b75d06 | tar -x -C "$old" && go build -C "$old" -buildvcs=false -o bin/ ./cmd/cairn{,ctl,-agent} ||
		{ echo "SET-UP FAILED: 13b75d06 cannot be built"; exit 2; }
	RELEASED=$old/bin bash "$0" "$@"; exit
fi
