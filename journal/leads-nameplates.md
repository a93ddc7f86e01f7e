# Leads

- `seeded-trial` at adb7d935, with `PACKETS=120000 RATE=1500 FAULTS="pause_agent pause_agent fill_table cut cut readdress drain"`, at a load average of over 500: seed 81 found no stray packet among 149,347, but `blue-back` and `any-wide` carried nothing once all was mended ("its first switch drops it"). Seed 82 printed 11 of 23 services down, and met its time limit before a verdict. Links that flap under such load may explain both. Neither was repeated, and there is no control. Run them on quiet cores, and at 77c65aec. Four earlier runs gave no verdict.
- An escort's exemption is in a refused decision's fallback. If its own table has a limit, that may keep out the drops and removals beside it.
- Planning a link at a switch, even one with no cable, made an application's first rule drop for a moment (seen once; `applications.md` admits the stop). With that switch's agent away, the stop should last until it returns.
- `readNameplates` gives a port the flows of a deleted one whose number it has. After a restart and a replug, a port that never had a flow in the filter should be shut.
- A table of the older iptables counts even if it is empty and accepts. One `iptables-legacy -L` may make `audit` exit with 3 for good. So should a dormant table of nftables.
- Not run: XDP, agents of 13b75d06, the order of an agent's queue, stand-ins for refused drops, and `agent/ovs/neighbour.go`.
