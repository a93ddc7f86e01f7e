# A trial of routers, BGP-LS and fetching ahead

The tester, a model, wrote none of these.

## What did not hold

- [router-bypass-unseen](bugs/router-bypass-unseen.md): `audit` passed a LAN that went round the firewall.
- [trace-differs-from-kernel](bugs/trace-differs-from-kernel.md): three kinds of route were misread, and a backup could be lost.
- A link's report waited behind a table. See [linux-routers](linux-routers.md).

## What held

| Tried | Result |
|---|---|
| The settings and the command in docs/bgp-ls.md, as written | ExaBGP printed the nodes, and the withdrawal of a cut link. |
| A slow BGP-LS peer, while the view jumps 400 times among versions of four networks, as in recoveries | It had the view whenever its backlog was empty. |
| The stage `carrier`: eight times on two shared cores, once more beside four busy loops, and once with programs built for the race detector | It passed each time. |
| Catch-up with slow replays, two liars and two laggards, with 300 seeds | No wrong block, leap or false blame. Twelve runs that take 1.8 s to replay took 2.0 s at the median, and 4.1 s at worst. |

The client's check of stand-ins, long barriers, the readers' holds, the charge for CPU time and the flat tables were read, and their tests run. No fault was found. Two things are worth knowing.
A look-up that spreads over several cores is charged for one thread's share, as it was by the clock. And held versions are now bounded by the number of enrolled readers.

## Not tried

The kernel at hand has no bonds, VLAN interfaces, VRFs or MPLS routing. Nor were Grafana, systemd's sandbox, a recovery of real controllers under a real BGP peer, or a machine without the packages tried.
For the last, the libraries that FRR's programs load were compared with the stage's list.
