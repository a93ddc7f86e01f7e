#!/bin/bash
# Plays the property tests with two releases' derivers side by side: in each round, each switch gets the decision of either.
# Usage: mixed.sh [COMMIT [TEST_FLAGS...]]. It takes the other deriver from the history, and changes nothing in the checkout.
set -euo pipefail
here=$(dirname "$(realpath "$0")") commit=${1:-17bc9f12}
paths=$(dirname "$here") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git -C "$paths" archive "$commit" . | tar -x -C "$work" --exclude '*_test.go'
{
	printf '{"Replace": {"%s": "%s"' "$paths/mixed_test.go" "$here/mixed_test.go"
	for file in "$work"/*.go; do printf ', "%s": "%s"' "$paths/earlier/${file##*/}" "$file"; done
	echo '}}'
} > "$work/overlay.json"
go test -C "$paths" -overlay "$work/overlay.json" -vet off -count 1 -v -run TwoReleases . "${@:2}"
