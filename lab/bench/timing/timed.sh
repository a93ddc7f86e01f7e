# Shared by the scripts that time cairnctl. It needs GNU time.
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

# timed NAME ARGUMENT... runs cairnctl, prints a row of CSV, and leaves the output in $scratch/out.
timed() {
	command time --quiet -o "$scratch/time" -f "$1,%e,%M,%x" cairnctl "${@:2}" >"$scratch/out"
	cat "$scratch/time"
}

echo command,seconds,peak_kib,exit_status
