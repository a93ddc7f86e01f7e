# A trial of lines, ping and `service apply`

A model that wrote none of them tried them from the manual: on six real bridges in user space, and on `cairn-lab up`. The machine was busy, so the times are rough.

## Found

| Find | Now |
|---|---|
| [A draft stopped an application's line with no warning](bugs/preview-misses-displaced-lines.md) | fixed |
| [A line above a file's header was passed over](bugs/line-above-header-passed-over.md), and a file of lines needed a `prefix` column | fixed |
| [`apply` half saved a long file that met a kept service, and refused sound moves of lines](bugs/apply-misses-lines-and-kept-services.md) | fixed |
| [A port whose flows were refused paged nobody](bugs/refused-port-pages-nobody.md) | fixed |
| The lab's switches [could not be pinged](service-ping.md#other-drivers-and-the-lab) | fixed |
| A ping whose first switch had no agent listed each controller's excuse, and not the cure | reworded |
| A line whose first port had a link was blamed for its "last port" | reworded |
| A whole port's line cleared the drop-eligible bit of the outer tag, also within one switch. A tag further in kept it. | In the manual. I take it for Open vSwitch's reading of a Linux device, as no flow of that line touches a tag. |
| [The kernel's datapath drops tagged frames](bugs/kernel-drops-tagged-frames.md) | open |

## What held

- 26 kinds of frame crossed lines between ports, between VLANs, from a VLAN to a port, and within one switch. They included LLDP, LACP, pause, BFD, four MPLS labels, three tags, Cairn's own types and addresses, and 1,500 bytes with two tags. None came out at the other ports that were watched.
- Through a firewall that passes all, a lone first fragment and a broken IP header were dropped.
- A second application was refused each port and VLAN of the first one's lines, also for an IP service. IP services shared a port with lines on other VLANs.
- After a cut a line lost none of the 26, and a diverse pair found two new paths. An operator's line kept off the switch that it was to avoid.
- With a switch dead, an IP service's ping was answered. The half of a diverse pair that crossed it was down, and its ping said so.
- On simulated switches a ping followed a line past a dead switch, was lost while the last way was cut, and returned with it. `service history` told the same story.
- Of 57 variants of a file, none was misread. 25 were refused, each with its line and cause.
- `plan draft --if-changed`, and provision.py with lines, ports and VLANs.

| `service apply`, on 48 simulated switches | 10 lines | 10,000 lines |
|---|--:|--:|
| New, with `--wait` | 0.4 s | 17 s |
| Nothing to change | 0.3 s | 0.6 s |
| Every VLAN changed | | 8 s |
| All pruned | | 7 s |

## Bandwidth

Four lines on four simulated switches were placed, kept waiting, refused a raise and started by themselves as the manual says. The policer, grants and imports were not tried. These were found, and passed to its author:

- A draft takes no notice of capacity. Lowering a link with 800M reserved to 100M shows "no route changes", and a service of 5G on links of 1G shows a path. `simulate` tells of no overbooking.
- `1.000M` is read as 1M, though some spreadsheets mean 1G by it.
- `--wait` for a bandwidth that cannot be raised says only that the service "still has its former rules".

## Leads

- `--dry-run` sees no conflict with another application, and a long file that has one is saved up to there. The reader's key could list all services.
- A file with only a header, and `--prune`, removes every service. That may be a file that was cut short.
- A refusal for a switch that the plan lacks does not say which. One for a line's port names the port, and not the service that has it.
- A line at a port with a planned link is saved, and is down.
- Not tried: the alerts in Prometheus. The agent's counters were only read, and matched the frames that were sent.
