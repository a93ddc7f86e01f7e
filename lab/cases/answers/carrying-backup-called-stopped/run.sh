#!/bin/bash
# Promise (docs/using/services.md#status): a service is "down" if "its packets do not arrive".
# The service pay goes by w - m - e, and its backup round m by b. The agent of b is dead, so no new path may cross it, and m then fails. The backup carries.
# The operators unwire the dead switch's link m - e.
# Right: no fresh status that calls the service down is followed by packets that arrive.
# Instead: for some seconds the status says "down", while the backup delivers every packet.
# Cause: nobody can follow a header with a hop that has left the plan, so internal/query/census calls it stopped. The backup skips that hop, and goes only at its switch's
# next review (work.protection and index.isSpare in internal/controller/paths/protect.go).
# CONTROL=1: the change only restates the link.
# needs: prompt
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST m,west,core b,west,core $EAST" "w-m:1 m-e:1 w-b:5 b-e:5"; hosts; agents; change --service "$PAY,$ENDS"; carried
within 20 shows ' protected ' ctl service status pay || broken "the service has no backups"; sleep 3
end KILL agent-b; sleep 1; at w ip link set dev m down; at e ip link set dev m down; end KILL agent-m
sleep 5; ctl service status pay; carried
python3 - "$W/ns" "$BIN/cairnctl" "$W/t/client.toml" > watch.log <<'END' & PID[watch]=$!
import ctypes, json, os, select, socket, subprocess, sys, time
def at(name):
    with open('/proc/self/ns/net') as own, open(f'{sys.argv[1]}/{name}') as space:
        ctypes.CDLL(None).setns(space.fileno(), 0); s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); ctypes.CDLL(None).setns(own.fileno(), 0)
    return s
into, out = at('h-e'), at('h-w'); into.bind(('10.2.0.2', 9000))
subprocess.run(['nsenter', f'--net={sys.argv[1]}/h-w', *'ip neigh add 10.2.0.2 lladdr 06:00:00:00:00:fe dev eth0'.split()])
subprocess.run(['nsenter', f'--net={sys.argv[1]}/h-w', *'ethtool -K eth0 tx off'.split()], capture_output=True)
while True: # A status, and then a packet.
    status = json.loads(subprocess.run([sys.argv[2], '--config', sys.argv[3], 'service', 'status', 'pay', '--json'], capture_output=True).stdout)
    mark, came = os.urandom(8), False; out.sendto(mark, ('10.2.0.2', 9000))
    while not came and select.select([into], [], [], 0.2)[0]: came = into.recv(99) == mark
    print(f'{time.monotonic():.1f}', status['service']['state'], status['service'].get('reason'), 'arrived' if came else 'lost', flush=True); time.sleep(0.05)
END
within 20 grep -q arrived watch.log || broken "the watcher's packets do not arrive"
! grep -qi 'down .* arrived' watch.log || broken "the service is called down before the change"
if control; then change --wire m,e,e,m,2; else offer --unwire m,e || { cat change.log; right "the change was refused"; }; fi
sleep 6; end TERM watch; uniq -c -f1 watch.log
WRONG=$(grep -ci 'down .* arrived' watch.log)
[ "$WRONG" -lt 2 ] || bug "$WRONG answers in turn called the service down, and after each a packet arrived"
right "the status agrees with the packets"
