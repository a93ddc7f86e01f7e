#!/bin/bash
# The controllers' clocks all run a day ahead for a moment (a bad time server), and are then put right.
# Right: afterwards a 3-second drain ends after 3 seconds, or the drain command refuses.
# The machine's clock is not touched: a copy of the program gets a day added to the constant in Go's time.Now (amd64).
. "$(dirname "$0")/../lib.sh"
python3 - "$BIN/cairn" ahead <<'P' || exit 2
import struct, subprocess, sys, re, os
b = bytearray(open(sys.argv[1], 'rb').read())
asm = subprocess.check_output(['objdump', '-d', '-F', '--disassemble=time.Now', sys.argv[1]], text=True)
at = int(re.search(r'<time.Now> \(File Offset: (0x\w+)', asm)[1], 16)
at = b.index(struct.pack('<I', 2682288000), at, at + 200)
b[at:at + 4] = struct.pack('<I', 2682288000 + 86400)
open(sys.argv[2], 'wb').write(b); os.chmod(sys.argv[2], 0o755)
P
network; lab net
for c in $ALL; do kill "$(cat t/$c/pid)"; done; sleep 2
CAIRN=./ahead start $ALL; well || exit 2
ctl drain a 2 --for 1m $ONCALL | tail -1; ctl undrain a 2 $ONCALL | tail -1   # any write will do
stop $ALL; start $ALL; well; ctl status
echo "--- clocks are right again: $(date -u +%FT%TZ)"
ctl drain a 1 --for 3s --reason optics $ONCALL || exit 0
sleep 15; echo "--- 15 s later"
ctl link a 1; ctl route a c | tee route
grep -q 'cost 20' route
