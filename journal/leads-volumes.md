# Leads of a tester (a model) of recent fixes

- **Patches skip `Archive.Prepare`.** A gap that is being filled when the volume goes is filled on the bare mount point. After 64 MiB it gets a view there, `Inherit` succeeds, and the bare folder is named and claims. That was seen in 3 of 3 runs, but the controllers kept the backlog and the returned volume fetched it. A longer absence, or a second gap, was not tried.
- By reading, `volume.note` leaves an old note in place if the archive now shares the trust file's volume, and two mirrors with one trust file overwrite each other's note.
- **Fourteen `export csv` at once with one key,** on 333,000 flows: 5 to 9 fail with "the version is no longer held", at 77c65aec too. That is past the four holds of a key, but `call.Hold` drops the cause, and nothing waits for room.
- **A table on 128 kbit/s with 2% loss and two controllers paused** once had no receipt for 33 s, while one bulk report went to all seven. A link-down would wait behind it. Over four pairs of runs the new agent saved 992 to 4,416 flows in 45 s, and that of 77c65aec 2,528 to 4,928.
- By reading, the scrub may write back a restored view, or a parity file, that was pruned a moment before.
- Not tried: a backdated block, a folder that leaves an undecided order, false exits in a recovery, damage to parity files, a restore under load, a large switch's boot, watches over far lines.
