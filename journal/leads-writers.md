# Leads from a model tester of the core and delivery, at 77c65aec

The machine was busy, so only waits of seconds count.

## What held

| Tried | Result |
|---|---|
| The record check: seeds 31001 (chores, lulls), 31002 and 31005 (the lab's liars), 31003 (thefts, disks, a loss), 31004 (nine controllers) | No rule broke. |
| 24 changes of the operators, each missed by two killed or paused controllers, often killed again while catching up | All voted again, and none logged a loss of memory. |
| A thief's agent restarted every 30, 80 or 200 ms, against an owner 120 or 200 ms away | The key was contested each time. With 30 ms that took 50 s, when a thief's boot first got through; the owner's changes took at most 737 ms until then. |
| 84 runs of an application, each killed, beside crashes and pauses of one to seven controllers | Every confirmed write stood with its revision, no write was half applied, and no definite error hid a saved one. |
| 48 cuts of a switch's line, of 0.7 to 13 s, by datagrams and by TLS | A lone change was saved within 0.9 s of the end, and one behind 6,000 flows within 3.4 s. |
| Tables over lines with loss, jitter, 900 kbit/s, or no TCP | All were saved. At 10% loss 20,000 flows took 3.7 s, against 1.6 s for 13b75d06, once. |
| Links that lose 3% of frames, with restarts, cuts and outages | All were usable and unsteady in the end. |
| Two controllers on one disk, filled 25 times, with kills | All writes were saved, both kept their memory, and `inspect` passed. |
| A watermark deleted within one boot | The start waited for five answers. |

## Seen once, with no case

- A controller whose trust file cannot be replaced, as when it is a mounted file, runs on through a change of operators, and then cannot start (`reconcile`). Its message is only the failed rename. All controllers set up alike would fail together.

## From reading, and not run

- An old cookie is never muted or charged, and each draws on the one `rebinds` limit. A thief that sends over 20,000 a second may keep other switches from moving to a new address.
- A thief that only probes takes the path by which rules are pushed, and draws no contest.
- A new `Application` may read a fresh grant that lacks its predecessor's last confirmed write, and then reorder as in `restarted-writer-reorders-writes`. That needs three controllers that lag.
- If only `lock` is deleted, a second process opens the log of a running controller, and writes to it before it fails to listen.
- Two lying homes that take bulk and stay silent should cause `bulk-copies-spent-on-dead-homes` at will.

## Not tried

Forks and void orders under load; `WatchServices` and displaced services in a record; hung shared disks; a racing thief where TCP is barred.
