#!/usr/bin/env python3
"""Compute routes from a mirror's copy of the view, and print each one when it changes, turns stale or is fresh again.

    localroutes.py 127.0.0.1:7480 SRC DST [SRC DST]...

It needs only the standard library. It believes the mirror, so that should be one that you run.
Put the output of `cairnctl token` in CAIRN_TOKEN.
"""

import collections
import contextlib
import heapq
import http.client
import json
import os
import struct
import sys
import time

# This is added to the weight of a link whose two ends have fallen silent. It is more than any route
# costs, so a route crosses as few such links as it can.
UNVOUCHED = 1 << 44


def call(mirror, method, request):
    """Yield the messages of a streaming call. Each comes as a byte of flags, a length and JSON."""
    body = json.dumps(request).encode()
    with contextlib.closing(http.client.HTTPConnection(mirror, timeout=30)) as connection:
        connection.request("POST", "/cairn.v1.MirrorService/" + method, struct.pack(">BI", 0, len(body)) + body,
                           {"Content-Type": "application/connect+json", "Cairn-Token": os.environ.get("CAIRN_TOKEN", "")})
        response = connection.getresponse()
        if response.status != 200:
            sys.exit(f"the mirror answered {response.status}: {response.read().decode()}")
        while True:
            last, size = struct.unpack(">BI", read(response, 5))
            message = json.loads(read(response, size))
            if "error" in message:
                raise ConnectionError(message["error"].get("message"))
            if last:
                return
            yield message


def read(response, size):
    data = response.read(size)
    if len(data) < size:
        raise ConnectionError("the mirror hung up")
    return data


class Graph:
    """The switches, usable links and policies. JSON leaves out a field that is false, zero or empty."""

    def __init__(self):
        self.switches = {}
        self.arcs = collections.defaultdict(dict)  # switch -> (port, peer, peer's port) -> weight
        self.via = {}  # (from region, to region) -> the roles that a route must pass, in order

    def change_switch(self, after=None, before=None):
        if after:
            self.switches[after["name"]] = after

    def change_policy(self, after=None, before=None):
        if before:
            del self.via[before["fromRegion"], before["toRegion"]]
        if after:
            self.via[after["fromRegion"], after["toRegion"]] = after["viaRole"].split(";")

    def change_link(self, after=None, before=None):
        for sw, arc in both_ways(before):
            del self.arcs[sw][arc]
        for sw, arc in both_ways(after):
            self.arcs[sw][arc] = after["cost"] + UNVOUCHED * after.get("unvouched", False)

    def apply(self, difference):
        for kind, change in ("switch", self.change_switch), ("policy", self.change_policy), ("link", self.change_link):
            if kind in difference:
                change(**difference[kind])

    def route(self, src, dst):
        """Describe the cheapest route that the policies allow.

        It is Dijkstra's search over each switch, once for each number of the policy's roles that the route has met.
        """
        if src not in self.switches or dst not in self.switches:
            return "no route"
        roles = self.via.get((self.switches[src]["region"], self.switches[dst]["region"]), [])
        queue, done = [(0, (src,), 0)], set()
        while queue:
            weight, path, met = heapq.heappop(queue)
            sw = path[-1]
            if met < len(roles) and self.switches[sw]["role"] == roles[met]:
                met += 1
            if sw == dst and met == len(roles):
                return f"cost {weight % UNVOUCHED} by {' '.join(path)}"
            if (sw, met) not in done:
                done.add((sw, met))
                for (_, peer, _), more in self.arcs[sw].items():
                    if (peer, met) not in done:
                        heapq.heappush(queue, (weight + more, path + (peer,), met))
        return "no route"


def both_ways(link):
    if link and link.get("usable"):
        yield link["a"], (link["aPort"], link["b"], link["bPort"])
        yield link["b"], (link["bPort"], link["a"], link["aPort"])


def follow(mirror, shown):
    """Read the whole network once, and from then on only its changes."""
    graph = Graph()
    for page in call(mirror, "Network", {}):
        for kind, change in ("switches", graph.change_switch), ("policies", graph.change_policy), ("links", graph.change_link):
            for item in page.get(kind, []):
                change(item)
    changed, rested, stale = True, 0, False
    for update in call(mirror, "Watch", {"after": page["asOf"]["version"], "root": page["root"]}):
        for difference in update.get("differences", []):
            graph.apply(difference)
            changed = True
        if stale != update["asOf"].get("stale", False):
            changed, stale = True, not stale
        # In a storm versions come faster than routes can be found, so searching gets half of the time.
        began = time.monotonic()
        if changed and began > rested and not update.get("more"):  # A large version comes in parts.
            for (src, dst), old in shown.items():
                shown[src, dst] = now = graph.route(src, dst) + " (stale)" * stale
                if now != old:
                    print(f"version {update['asOf']['version']}: {src} to {dst}: {now}", flush=True)
            changed, rested = False, 2 * time.monotonic() - began


def main():
    if len(sys.argv) < 4 or len(sys.argv) % 2:
        sys.exit("usage: localroutes.py MIRROR SRC DST [SRC DST]...")
    shown = dict.fromkeys(zip(sys.argv[2::2], sys.argv[3::2]))
    while True:
        try:
            follow(sys.argv[1], shown)
        except (OSError, http.client.HTTPException) as error:
            print("starting again:", error, file=sys.stderr)
            time.sleep(1)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
