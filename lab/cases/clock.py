"""clock.py PROGRAM SECONDS FILE|PID...

Write a copy of a program whose time of day is off by some seconds, or make the same step in a running one.
It changes the constant in Go's time.Now (amd64, with symbols), and not the machine's clock.
"""

import re
import struct
import subprocess
import sys
from pathlib import Path

# The seconds from 1885, where Go's wall clock counts from, to 1970.
EPOCH = 2682288000


def shift(program: str, seconds: int, targets: list[str]) -> None:
    code = bytearray(Path(program).read_bytes())
    listing = subprocess.check_output(["objdump", "-d", "-F", "--disassemble=time.Now", program], text=True)
    address, start = (int(n, 16) for n in re.findall(r"(\w+) <time.Now> \(File Offset: (0x\w+)", listing)[0])
    at = code.index(struct.pack("<I", EPOCH), start, start + 200)
    code[at : at + 4] = struct.pack("<I", EPOCH + seconds)
    for target in targets:
        if target.isdigit():
            with open(f"/proc/{target}/mem", "r+b", 0) as memory:
                memory.seek(address + at - start)
                memory.write(code[at : at + 4])
        else:
            Path(target).write_bytes(code)
            Path(target).chmod(0o755)


shift(sys.argv[1], int(sys.argv[2]), sys.argv[3:])
