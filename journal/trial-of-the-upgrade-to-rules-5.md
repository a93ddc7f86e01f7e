# A trial of the upgrade to rules 5

A model ran this, as a tester who wrote none of the code. It took the programs of 17bc9f12 and of 35b81342, unchanged, on Open vSwitch in user space, with three or four switches and busy cores.
Most runs after the first had slower keep-alives and BFD, since the default ones gave false alarms there.

## Found

| Case | Trigger |
|---|---|
| [reboot-gives-room-to-waiting-service](bugs/reboot-gives-room-to-waiting-service.md) | A reboot under rules 5, while services are ordered. A race. |
| [upgrade-hides-lost-ingress-filter](bugs/upgrade-hides-lost-ingress-filter.md) | Controllers and an agent of different releases |
| [going-back-blinds-audit](bugs/going-back-blinds-audit.md) | Going back, at a filter that a line passes |
| [upgrade-outgrows-flow-limit](bugs/upgrade-outgrows-flow-limit.md) | Tables limited to 128 flows |
| [mixed-controllers-keep-overbooking](bugs/mixed-controllers-keep-overbooking.md) | A cut while each release has three controllers |
| [upgrade-refuses-ducts-undrain](bugs/upgrade-refuses-ducts-undrain.md) | A duct's drain from before finalizing |

## What held

| Run | Result |
|---|---|
| Upgrade, go back, upgrade, finalize, kill all controllers. Nine streams over full links, two stateful firewalls, lines, ingress filters and a hand-over. | No leak, no service stopped or moved, and the waiting one never started. No gap was over three packets at 25 a second, and such gaps also came with nothing changing. |
| About 24 reads by either `cairnctl`, at seven stages of that | Nobody was called a liar. After finalizing, the old `trace` and `audit` name the later rules. |
| Each agent upgraded and taken back under 1,000 packets a second, with 900 services, or with an appliance and a line | No packet lost |
| Backups of either `cairnctl` before finalizing; the old `backup` and `inspect` after it | Each reads the other's. Afterwards the old one refuses, and keeps the earlier file. |
| Finalize, lose every disk, and recover from a backup of rules 4, with either release; then finalize again | Packets flowed throughout, repairs worked, and the mirror followed. |
| Two writers, one of each release, with one key. All controllers killed while mixed, and again just after a forced finalizing. Then a restore from rules 4, and a replaced controller. | All 149 confirmed writes were there. The two old controllers halted and the old mirror turned stale, as the manual says. |
| Services that the old release had parted between two firewalls: finalize, then a reboot or a rewrite | All kept their room. |

The kills were of processes, so they dropped no unsynced write.

## Leads

- The manual says that an old client cannot draft a change after finalizing. The old `cairnctl` drafted, signed and applied one, and drained a switch. No harm was seen.
- The steps for going back do not mention the agents, and the changelog's three commands assume that they go back too.
- Not tried: the kernel's datapath, the package's units, new keys for switches or operators, a lossless recovery under rules 5, and a large network.
- A recovery from a backup brings back a removed service with its granted rate. It may then take the room of one that was admitted since, and works.
- Old and new controllers may also undo each other over a diverse pair with one way, or over the firewall of a service and its reverse.
- In user space an internal or tap port now gets no frame over its MTU, where the device may have taken it before.
- An operator's flow that rewrites the destination before the hand-over may be taken for a lost hand-over.
