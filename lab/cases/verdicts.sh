# Sourced by each area's lib.sh. These end a case; doc.go says what each status means.
right() { echo "RIGHT: $*"; exit 0; }
bug() { echo "BUG: $*"; exit 1; }
broken() { echo "SET-UP FAILED: $*"; exit 2; }
unfit() { broken "$@"; }
setup_failed() { broken "$@"; }
unjudged() { echo "NOT JUDGED: $*"; exit 3; }
too_late() { echo "LATE: $*"; exit 4; }
control() { [ "$CONTROL" = 1 ]; }
# crashes: prints the first line of each crash in the programs' logs. The CI fails a case that prints one, whatever its verdict.
crashes() { find "$W" -maxdepth 3 -type f -name '*.log' -exec grep -saHE -m 1 '^(panic|fatal error): ' {} +; }
