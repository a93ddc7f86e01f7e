#!/bin/bash
# needs: cores=2 seconds=130
# A health checker leaks its kept-alive connections to the metrics address of a controller that may open 2,048 files.
# Right: the controller keeps the files that its disk needs, and is still running after a snapshot falls due.
. "$(dirname "$0")/../lib.sh"
"$BIN/cairn-lab" gen small net --rate 5000 --seconds 120 >/dev/null; lab net --play --reads 0
plain; start c1 c2 c3 c4 c5 c6
{ echo 'metrics = "127.0.0.1:7507"'; grep -v '^metrics' t/c7/cairn.toml; } > x; mv x t/c7/cairn.toml
prlimit --nofile=2048:2048 "$BIN/cairn" controller --config t/c7/cairn.toml 2> c7.log & PID[c7]=$!; well || exit 2
python3 - ${PID[c7]} <<'P'
import os, resource, socket, sys, time
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
held, top = [], 0
for second in range(100):
    try:
        for _ in range(150 if len(held) < 3000 else 0):
            held.append(socket.create_connection(('127.0.0.1', 7507), timeout=2))
            held[-1].sendall(b'GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n')
    except OSError: pass
    try: n = len(os.listdir(f'/proc/{sys.argv[1]}/fd'))
    except OSError: n = 0
    if not n: break
    top = max(top, n); time.sleep(1)
print(f'{len(held)} connections made, most open files {top}, after {second} s')
P
tail -3 c7.log; alive ${PID[c7]}; r=$?; stop lab; exit $r
